# A removed controller opened its switch under a confirmed tag

Found by a tester (a model) on real processes. A change of the model made a switch manual while its controller had no uplink, no downlink or a revoked key, or lost one datagram.

**Cause.** [The empty grant](removed-controller-keeps-grant.md) took no detour, and was repeated only in answer to a report. Nothing recorded whether it had arrived, and a tag on a manual switch waited for no grant.

**Fix.** The change logs the controller in the switch's record, or in that of a new switch between the same buses. While it is there, no tag on a manual switch is confirmed.
Each leader polls it with the empty grant, directly and through its neighbours in turn, until a report shows that grant. The reply [needs no peer key](revocation-silences-detoured-neighbour.md).
A dead or revoked controller cannot answer, and cannot be told from one that is cut off, so an operator marks the switch `controller-disconnected`.

**Cost.** One optional field in the log, one value of `MarkSwitchRequest.Mark`, and two datagrams every 8 s for each unanswered removal.

**Limits.** A removal by an earlier release has no record. A controller whose switch is removed too is [logged in the policy](renamed-bus-forgets-removed-controller.md).
The polls use only the leader's own field link; while that is down, the tag stays unconfirmed.

**Tests.** `TestRemovedControllerWithNoUplinkLosesItsGrant`, `TestSwitchTagWaitsForTheRemovedController` and `TestSwitchTagWaitsForTheDisconnectionOfARevokedController` in `internal/replica`.
In one rerun of each of the tester's four variants, three confirmed the tag and the switch stayed closed. With the revoked key, `tags place` exited with status 3 and named the mark.

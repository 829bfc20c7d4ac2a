# A controller with no uplink and no valid peer key stayed silent

Found by a tester (a model) on real processes: after `key revoke` of the controller's only neighbour, and after a restart on an empty disk.

**Cause.** A reply through a neighbour needed a peer key, which comes in a grant. The leader sent a usable grant only after a reply had shown the controller's key generation or its lost grant.

**Fix.** While no status of its boot is acknowledged, a controller also returns its reply in a plain envelope to the neighbour that delivered the poll, if it has no key for that one or the poll is in an older generation.
That neighbour passes on one such datagram for each that it has forwarded to the sender. The reply stays sealed end to end.
Alternating the generations of the polls would not have covered the empty disk. A first version ignored the envelope's own addresses, and so forwarded misdelivered ones.
It also sent the copy despite a valid peer key, which shifted the radio's draws and hid the open case K25.

**Cost.** One more copy of such a reply. No format changes, but a neighbour with an earlier release drops the envelope.

**Tests.** `TestControllerWithNoUplinkRegainsContactWithoutAValidPeerKey` in `internal/replica`, and `TestEachForwardAllowsOneReplyInAnEnvelope` in `internal/controller`. The tester's script passes.

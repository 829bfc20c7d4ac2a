# A replica that refused every token stayed leader

Found by a tester (a model) on real processes. A replica held a change that had failed, and so could not take the manifest in force. While it led, no tag could be placed, and `fenmark status` listed no problem.

**Cause.** Only the check of a token compared the manifests.

**Fix.** Such a leader hands over to a peer with the manifest in force. It also [uses no field key, and reports the problem](outdated-replica-revives-field-key.md).

**Cost.** One more handover whenever that replica wins an election, until `admin sync`.

**Tests.** `TestManifestOfAMinorityIsNotLoggedAndItsLeaderHandsOver` in `internal/replica`, and `TestFailedChangeInABareMajorityBlocksNothing` in `internal/cluster`.

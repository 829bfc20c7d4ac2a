# An old cabinet disk let a grant open a tagged switch

Found by a tester (a model), with the real programs and a DNP3 outstation of its own. The adapter's and the controller's directories were restored together with no replica running, and the old grant opened the switch in 5 of 5 runs.

**Cause.** Behind an adapter, the register of revocations was on the same disk as the grant.

**Fix.** A new adapter process reports `UnknownInhibitVersion`. The grant then waits for a leader's answer with no timeout, and the controller writes the register after it. A restart of the controller alone, or a new history, keeps the register. No frame changes: an earlier controller reports the value as a foreign version, which the leader replaces.

**Cost.** A switch whose adapter has restarted does not isolate by grant until a leader has answered once.

**Test.** `TestStoredGrantWaitsForALeaderIfTheRegisterIsUnknown` and `TestPossibleGapInTheHistoryBeginsANewCabinet`.

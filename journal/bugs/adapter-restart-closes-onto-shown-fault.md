# After an adapter's restart, a tie closed onto a shown fault

Found by a tester (a model), with the real programs and a DNP3 outstation of its own. The adapter reset a flag, restarted before the slow trip, and reported a loss with no passage, in 5 of 5 runs.

**Cause.** The times of the last flag were only in memory, and a new process took their absence for no flag.

**Fix.** The state holds `FlaggedUntil`, which is saved before a reset leaves. A state without it, as of an earlier release or another boot, counts as a reset at the first poll, unless the device still shows its own restart. The format version stays 1, since gob ignores a field that it does not know.

**Cost.** With no such time, a loss with no flag within `clearing_ms` of the adapter's start ends the history.

**Test.** `TestRestartRemembersAFlagThatWasReset`, and `TestStateWithNoFlagTimeContinuesItsCabinet` with a state that the release wrote.

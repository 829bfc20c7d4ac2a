# After one old disk, a switch took no command until the log passed a lost epoch

Found by a tester (a model) on real processes. It also noted that the ids of lost plans were given out again.

**Cause.** Indexes and ids went back with the lost entries.

**Fix.** The leader [fills the log past the lost indexes](lost-grant-version-defeats-new-tag.md). An unproved election skips 100,000 ids, so that the id of a lost tag releases no other.

**Cost.** Ids jump after a restart within a bare majority.

**Tests.** `TestTagIsConfirmedOnlyByAGrantOfThePresentLog` requires the higher index, and `TestIDOfALostTagIsNotReused` the higher id.

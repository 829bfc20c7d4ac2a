# An outage behind two fuses was blamed on the radio

Found by a tester (a model) on real processes. The cause named the silent controller of a fuse, which has none.

**Cause.** A switch with no controller counts as silent, and `switch_in_doubt` had one text.

**Fix.** Such a switch gives the cause `position_unknown`, whose advice is an inspection.

**Cost.** One new value of `cause`.

**Test.** `TestFuseInDoubtIsAdvisedAnInspection`.

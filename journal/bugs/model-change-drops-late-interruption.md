# A model change dropped an interruption that was reported late

Found by a tester (a model) on real processes. An outage began before the change, and was logged after it. It lost its first part, and counted in neither SAIFI nor MAIFI.

**Cause.** The report cut every interruption that spanned the change, although only those logged before it have an earlier part.

**Fix.** One that was first logged later stays whole, unless a revision names it as the successor. That covers corrections too.

**Cost.** It made [a split segment count twice](split-segment-counted-twice.md), which is fixed.

**Test.** `TestInterruptionLoggedAfterAModelChangeStaysWhole`.

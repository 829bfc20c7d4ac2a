# A healthy lateral behind a manual switch was advised a repair

Found by a tester (a model) on real processes. The advice was to repair a fault that no list held, and named no command.

**Cause.** Every refusal of a close by hand had one text.

**Fix.** If only a line test is lacking, the advice is a patrol of the refused segment and its repair report.

**Cost.** None.

**Test.** `TestUnprovedLateralIsAdvisedAPatrol`.

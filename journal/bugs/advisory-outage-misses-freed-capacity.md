# An outage beside an advisory backup was not woken by freed capacity

**Found by** a script that a tester (a model) wrote for another bug, on real processes, before any release had it. After a repair freed the backup, the plan for 387 customers was proposed 7 to 9 s late. Meanwhile the outage read "a plan is restoring it".

**Cause.** An area counted as limited only if its automatic plan was. Beside an advisory backup only the plan for approval is, so freed capacity, the end of a cold load and a forecast's preview all passed it over.
The release hid that by reviewing every area each 2 s. The [thinner reviews](../needless-planning.md) left it to a timer of up to 16 s.

**Fix.** Those three use the limit of either plan. Transfers and joint planning still follow the automatic plan, since they need no approval.

**Cost.** One more decision for such an area whenever its backup's load falls. Not timed.

**Test.** `TestFreedCapacityOfAnAdvisoryBackupIsProposedAtOnce`.

# Opening an order warned of no do-not-operate or live-line tag

Found by a tester (a model), on real processes. The order was accepted with the text of a safe one.

**Cause.** Its steps passed only through admission with an operator's authority. The warnings of a command come from
elsewhere.

**Fix.** Each step gets those warnings, in the positions after the earlier steps.

**Cost.** None.

**Test.** `TestOrderWarnsOfEveryKindOfTag` in `internal/supervisor/execute/request`.

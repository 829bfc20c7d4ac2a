# A patrol's report cleared the far side of an order's switch

Found by a tester (a model), on real processes. Automation then closed onto the located fault.

**Cause.** The extent of a report crossed every switch that was recorded as closed.

**Fix.** It crosses only switches that must be closed.

**Cost.** A crew that patrols both sides names both.

**Test.** `TestPatrolReportStopsAtTheSwitchOfAnOrder` in `internal/supervisor/execute/request`.

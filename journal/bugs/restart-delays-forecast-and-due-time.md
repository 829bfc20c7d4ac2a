# A restore delayed the forecast by the backup's age

Found by a tester (a model) on real processes. After a restore, or a start before the gateway, each forecast step was later by the whole downtime, and an overdue order was listed as not overdue.

**Cause.** Both followed log time. That catches up by the cabinet clocks only until the next record is stamped, since a later jump would shorten the waits and cold loads of that record. The first leader stamps before it hears any cabinet.

**Options.** A jump despite the stamp is unsafe for the reason above. The wall clock alone would drop a high step early after a wrong clock.

**Fix.** The forecast has its own anchor, from when it was set. If the cabinets and the wall clock both prove more time than log time has counted, the steps that have not started move by the difference.
Started steps stay, since they date the load samples. The move waits up to 5 s for log time to catch up itself, and then renews its anchor, so no period counts twice.
An order is overdue by the wall clock, as its alarm and its due time already were.

**Cost.** The steps stay late by 0.4% of the forecast's age, as before. The downtime is still lost if all four sampled cabinets have been replaced, or if the forecast comes from the backup of an earlier release.

**Test.** `TestRestoresKeepTheScheduleOfTheForecastAndOfAnOrder` in `internal/supervisor/execute/observe`.

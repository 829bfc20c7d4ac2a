# An upgrade discarded the patrol reports of a dead zone

**Found by** a tester (a model), on real processes. Three laterals were reported with nothing found under `ec8eac45`. After a rolling upgrade, the trunk's report made two of them `faulted`.

**Cause.** The conversion dated each segment's outage by its repair report, or by its last entry. A report is compared with the latest date in its zone, so only the last one counted.

**Fix.** The conversion dates the outage by the wall time at which it was logged.

**Cost.** After a forward step of the wall clock, that date is early. A report then counts by the rule of the earlier release, which is still checked.

**Test.** `TestUpgradeDatesAnOutageBeforeEachOfItsRepairReports` in `internal/supervisor/state`. The tester's script passes.

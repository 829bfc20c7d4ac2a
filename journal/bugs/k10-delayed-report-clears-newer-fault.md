# A delayed repair report could clear a newer fault

Listed among the manual's assumptions. It needed a report that named no incident.

**Cause.** A report was dated at its arrival.

**Fix.** A dry run returns the log time of the last committed entry, and a report that carries it counts from then. The Go client, the CLI and the console do both.

**Cost.** One more round trip. A fault that the log does not hold yet needs a second report. Another client must pass the time, or name the incident.

**Test.** `TestDelayedRepairReportClearsNoFaultThatFollowsItsDryRun` in `supervisor/execute`. `TestRepairReportCarriesTheTimeOfItsDryRun` in `api/client`.

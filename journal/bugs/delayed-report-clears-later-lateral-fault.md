# A delayed repair report cleared a later fault behind a fuse

**Found by** a tester (a model), on real processes, in 4 of 4 runs.

**How it showed.** The write of a true `--found` report for a lateral was delayed. A new fault there, whose fuse failed to open, locked out the recloser, and the trunk was reported with no fault found.
The old report then arrived, freed every lateral of the zone, and a switch with no line test closed onto the fault.

**Cause.** A trunk's restriction compares a report's time with its own. An ordinary lateral has no restriction, only the flag `unpatrolled`, and `recordFinding` cleared that for any report.
Where it did compare times, it asked only whether the report was *known* to precede the outage, which nothing shows after a restart with new cabinets.

**Fix.** Each outage logs a log time after its start (`Segment.dead_before_ms`). A report frees a lateral, or explains its zone's fault, only if it follows that time for every dead segment of the zone.
The entries of earlier formats get their own log time.

**Cost.** A report whose dry run preceded the logging of the outage, though not the outage, frees no lateral and must be repeated. The answer names them.

**Test.** `TestDelayedReportClearsNoLaterFaultOfALateral`.

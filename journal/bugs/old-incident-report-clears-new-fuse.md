# A report with an earlier incident ended the search for a later blown fuse

**Found by** a tester (a model), on real processes, in 5 of 5 runs.

**How it showed.** A lateral's fuse blew twice. A late report with the first incident was committed during the second, and the fault left the alarms and the repairs.

**Cause.** The check of `--incident` read only `Segment.incident`, which is 0 for a suspect behind one of several candidates.

**Fix.** The report is also refused if any segment that it covers, by its extent too, is a suspect of a later lateral incident, unless its own incident still awaits a report there.
Without that exception, two fuses that blow in one zone would make the first one's next action fail for ever.

**Cost.** None seen.

**Test.** `TestReportOfAnEarlierIncidentIsRefusedForASuspectOfALaterOne`.

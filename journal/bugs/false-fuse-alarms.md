# Intact fuses counted as blown

**Found by** testers (models) on real processes, and the last row by `fenmark fuzz`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Four to six temporary trunk faults raised lasting alarms. | A passage into a zone with no fuse was never logged as examined. It was examined again after compaction had dropped its exit. | Each passage is examined once, and before the events beside it are dropped. | `TestRepeatedTemporaryFaultsOpenNoIncident` |
| A late report of a trip removed only its recloser from the incident. | Nothing recorded which passage an incident stood for. | The incident logs that event, which is kept and counted again. | `TestLateReportOfATripEndsOnlyTheIncidentThatItExplains` |
| After a downtime, one blown fuse became two. | Log time could not order a tie's record before the fault, so an undirected flag entered both sides. | A tie that the log has never had closed gives no direction. | `TestDowntimeGivesAnUndirectedFlagOneDirection` |
| A late examination named the fuses of a backup. | A tie that closed after the fault joined its search. | A switch that was open at the passage ends it. | regression case `late-incident-names-other-feeder` |

**Cost.** One more record of a switch for each burst of passages into a zone with no fuse.

# Alarms gave outdated causes, or none

**Found by** a tester (a model), on real processes.

**How it showed.** 30 s after an allowance was cleared, 84 of 100 alarms still advised clearing it, while `ListOutages` gave `limit` for all. With 1,000 open faults, a first `ListAlarms` said of 370 that their cause was not yet known.

**Cause.** Each refresh asked the leader about 16 feeders, and an alarm used the other answers at any age.

**Fix.** An alarm uses an answer for 4.5 s, and its feeder's survey expires then. After that it gives the log's reason, or points to the feeder and to `fenmark outages`.
The leader cannot explain every outage of a storm that often, so the console notes the feeders in demand: those of the overview, and of the pages and feeders requested in the last 3 s.
A refresh renews those, 16 to a request, for up to a second. `ListAlarms` and `GetOverview` wait up to 1 s for the answers that their alarms lack.
A first version waited 2 s, after which the Go client leaves a replica: with a starved leader, 2 of 52 overviews then got no answer in 5 s.

**Cost.** The leader explains up to 512 feeders a refresh for each replica with readers, within the fifth of a turn that lists may take. The rotation through the other feeders drops from 16 to as few as 4 a refresh.
A whole list of thousands of alarms has the leader's cause for only some.

**The ranking of repairs** used the last answer at any age, or none, to know which segments need a line test. It now takes an unproved verdict from the log, and an answer only while the log shows a reason for it on that feeder (`TestRankingTakesTheNeedForALineTestFromTheLog`).

**Still open, as `ranking-uses-old-causes`.** While any order is open, the ranking uses the last answer on whether a segment waits for a reservation. Only the leader computes reservations, so the log cannot decide that.
The leader itself reuses an explanation for 5 s, unless the area is planned again.

**Tests.** `TestAlarmOmitsAnOldAnswerOfTheLeader` and `TestLeaderIsAskedAboutEveryFeederInDemandAndFewOthers`.

# The audit applied promise 4's 5 s to a report that the radio still held

- **Found by** a tester (a model), in 2 of 20 simulated runs on a radio with a p99 of 3 s.
- **Cause.** A link delivers in order, so one long draw holds every copy of a report. The auditor knew only injected delays.
- **Fix.** The radio records the drawn delay of the first copy that it does not lose. On a radio worse than the reference,
  a step's limit grows by the part beyond 0.5 s, if that copy was sent within 0.5 s of the move.
- **Cost.** One record for each such report, on any radio.
- **Still open.** The first copy may be lost, and the next be sent over 0.5 s after the move and then draw a long delay.
  That failed 2 of 60 seeds of the tester's scenario on one commit, and none on a later one. [Two prompt copies](lost-move-report-delays-applied.md)
  now make it rarer. A new leader also
  needs several slow round trips, which the case `applied-late-after-replica-restart` shows.
- **Tests.** `TestAppliedLimitGrowsOnlyByTheDrawnDelayOfAPromptReport`, `TestSlowReportHasOnlyTheDrawnDelayOfItsFirstCopy`,
  and the case `applied-late-behind-slow-datagram`.

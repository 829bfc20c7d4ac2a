# A fault was isolated late when its only report was lost and repeated to a dead replica

Found by `fenmark fuzz`. A recloser tripped while its controller and three others were down, and one follower failed. The fault was isolated after 3.196 s, against a limit of 3 s.

**Cause.** One working controller saw the outage, and its first report was lost. A loss of voltage is repeated four times more slowly than a move, because the leader
normally hears of the outage from a neighbour and polls. The repeats went to the dead follower after 1.2 s, and to a live one after 2.8 s.

**Fix.** A controller whose peer has left three requests for evidence unanswered repeats its report on the schedule of a move, for the first 3 s of the outage.

**Cost.** Earlier repeats, only from controllers that have a silent peer and no acknowledgement.

**Tests.** `TestLossReportIsRepeatedEarlyOnlyIfAPeerIsSilent` in `internal/controller`, and `TestRegressions/lost-report-retried-at-dead-replica` in `internal/check/fuzz`.

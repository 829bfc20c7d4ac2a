# A fault is isolated late when its only report is lost and repeated to a dead replica (open)

Found by `fenmark fuzz`. A recloser trips while its controller and three others are down, and one follower fails. The fault is isolated after 3.196 s, against a limit of 3 s.

**Cause.** One working controller sees the outage, and its peers cannot complete a local isolation. Its first report never arrives. It repeats the report to the replicas in turn:
1.2 s after the trip to the dead follower, and 2.8 s after it to a live one. The leader then opens the switch in 0.23 s.

**Why it stays.** Earlier or wider repeats change the load on every collector in a storm, and need their own measurements. None was tried. The tripped recloser keeps the fault dead meanwhile.

**Test.** `TestRegressions/lost-report-retried-at-dead-replica` in `internal/check/fuzz`, expected to fail.

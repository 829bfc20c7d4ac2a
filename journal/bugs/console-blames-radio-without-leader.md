# With no majority, the console blamed the radio

Found by a tester (a model) in a browser. With two replicas down for 45 s, Health showed every controller silent. After the recovery it raised priority 1 radio alarms, and advised opening a working switch by hand.

**Cause.** Only a leader answers heartbeats, so the downlink's age grew. An unanswered controller also sends its heartbeats to each replica in turn, so the survivor's uplink ages grew too.

**Fix.** A replica remembers its last eight intervals with no leader, and neither age counts them. A controller that was silent before stays so. The freshness of a voltage or a position does not use these ages.

**Cost.** A radio failure that begins with no leader raises its alarm up to two heartbeat intervals after the next election, or nine if only the downlink fails. Health says that it cannot detect one meanwhile.

**Tests.** `TestLossOfTheMajorityIsNotBlamedOnTheRadio` in `internal/console`, and `TestLinkAgeCountsOnlyTimeWithALeader` in `internal/supervisor`.

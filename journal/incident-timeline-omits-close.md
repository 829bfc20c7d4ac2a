# An incident's timeline omits the close that ended its outage

Found by a tester (a model) on real processes.

**Steps.** The feeder is `cba a1 sa2 a2 sa3 a3`. Delay the uplink of cba by 0.4 s, fault a3, and run `history --incident ID`. It is a race, which showed in 3 of 5 such runs, and once with no added delay.

**Seen.** "cba closed under plan 2" is in `history`, but has no incident and is not in the timeline.

**Likely cause.** `derivation.locateSwitch` takes the incident from the switch's segments. A neighbour's report has already made them live, which clears it. The plan of the pending command still has it.

**Open.** `TestCloseThatIsReportedLateStaysInItsTimeline`.

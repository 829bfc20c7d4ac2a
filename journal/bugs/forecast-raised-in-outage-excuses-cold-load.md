# A feeder's live part confirmed a raised forecast for its dead part

Found by a tester (a model) on real processes. The forecast rose during an outage, to a scale at which the normal state breaks the feeder's rating.
Only the live part carried that much. The close after the repair disregarded cold load, and left 4,117 kVA on a 4,000 kVA feeder.

**Cause.** A segment [kept its sample](one-meter-confirms-forecast.md) only if that was below the forecast of the moment. With none, it confirmed every later forecast in full.

**Fix.** Every segment keeps its last sample. The entry that starts an outage logs it, so a later leader has it too. The entry that ends the outage removes it, unless an exception applies.

**Cost.** 16 bytes of memory for each segment, and one sample in each dead segment's record. If the forecast rises during an outage and comes true,
a segment that is overloaded in the normal state stays dead, listed as `limit`, until the load falls or an operator acts.

**Test.** `TestLivePartConfirmsNoForecastForADeadBranch` in `internal/supervisor/execute`, with a new forecast, a scheduled step and a failover.

# After a trip, the live part replaces the measurement of the whole feeder

Found by a tester (a model) on real processes.

**Steps.** A feeder of 2,100 kVA has three segments of 800 kW, a recloser before the second, and no tie. The forecast is 1, and cold load reaches 1.5 in 20 s.
Cut every radio but the breaker's, and lower the last two loads to 0.75. Put a fault on the second segment, restore the radios, and repair it after 18 s.

**Seen.** The last close puts 2,559 kW on the feeder, although the breaker had measured 2,000 kW in the normal state. With the radios up, the last segment waits.

**Cause.** `confirmBranches` stored nothing behind a silent meter, and `confirmForecast` overwrote the feeder's sample with that of the first segment.

**Fix.** A segment behind a meter with no usable sample stores the scale of the next meter upstream, and keeps it while dead.
That scale can only lower the segment's sample, so the change admits no new close.

**Cost.** The lower sample lasts until the segment is measured again while live. Where the normal-state exception applies, its cold load counts until then, and the segment may wait.

**Limit.** The scale from upstream is a mean. A line behind the silent meter may carry less, which no meter has shown.

**Test.** `TestLivePartKeepsTheFeederMeasurementOfSilentBranches` in `internal/supervisor/execute`.

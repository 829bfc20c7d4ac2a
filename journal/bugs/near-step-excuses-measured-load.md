# A near forecast step excuses cold load on measured load

Found by a tester (a model) on real processes. [The same case with a distant step](conservative-forecast-strands-last-segment.md) is fixed.

**Steps.** A feeder of 2,500 kVA has three segments of 800 kW, a recloser before the second, and no tie. The forecast is 0.6 now and 1.1 after 800 s, and the true scale is 0.961.
Cold load reaches 1.5 in 20 s, and lasts 900 s. Put a fault on the second segment, and repair it 18 s later.

**Seen.** The last close puts 3,021 kW on the feeder, 13 minutes before the normal state would break its rating. With the step after 2 hours, the last segment waits.

**Cause.** The lower levels of `assessScope` scaled measured load down with the forecast, and `nearState` applied only if the peak was distant.

**Fix.** A state that needs the exception is also checked at the step in force, with measured load in full and with cold load.
The same goes for the checked steps between that one and the highest near step. No level was removed, so the change admits no new close.

**Cost.** One more load flow for each such step that measured load exceeds. If measured load alone breaks the limit, the segment waits, as it does before a distant step.

**Test.** `TestNearExceptedStepExcusesNoColdLoadOnMeasuredLoad` in `internal/supervisor/execute`.

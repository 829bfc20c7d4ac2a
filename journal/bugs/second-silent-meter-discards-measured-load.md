# A second silent meter discarded the measured load

Found by a tester (a model). A sectionalizer fell silent, the breaker then measured an excess, and then the breaker fell silent too. A pickup took the feeder to 117% of its rating with no alarm.

**Cause.** A segment's [lower bound](silent-meter-keeps-spike.md) was taken only when the first meter went missing, so it lacked the breaker's later measurement.

**Fix.** A segment has one bound for each missing meter, and the highest counts. A bound ends when its meter returns.
If the sectionalizer returns first, the segment behind it keeps its share of the excess until the breaker returns, since no other meter shows the total.

**Cost.** A spike that is in force when a further meter falls silent counts until that meter returns.

**Test.** `TestSecondSilentMeterKeepsMeasuredLoad` in `internal/supervisor/execute`.

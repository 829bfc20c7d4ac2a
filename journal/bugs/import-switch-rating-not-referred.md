# Import left a switch's rating unreferred

Found by a tester, which is a model, on real processes. A 200 A breaker at 11 kV, below a 33 kV feeder, was rated 200 A at 33 kV: three times its limit.

- **Cause.** `emitSwitch` did not refer the current to the source's voltage, as `emitLine` does.
- **Fix.** It does now.
- **Cost.** Networks must be imported again.
- **Test.** `TestTightestRatingInSeriesApplies`.

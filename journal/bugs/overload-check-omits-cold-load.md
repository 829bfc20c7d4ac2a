# The check for silent overloads reported one that the plant did not have

Found by `fuzz`, with seed 310017485. The check computed 13,890 kVA for a feeder rated at 12,960 kVA. Its breaker measured 385 A at 12.47 kV, about 8,500 kVA, so no alarm was due.

**Cause.** The check was wrong. `findSilentOverload` omitted cold load, which assumes that less load never raises a flow. This feeder has 20 Mvar of capacitors, so less load does.

**Fix.** The check computes each segment's cold load from the trace, by the plant's formula. It now also finds an overload that only cold load causes, which it missed before.
The 4,000 fuzz seeds from 400000001 show no such overload.

**Tests.** `TestRegressions/overload-check-omits-cold-load`. `TestSilentOverloadIsFoundInDoctoredRun` requires a failure with no cold load, an ended one and a higher one.

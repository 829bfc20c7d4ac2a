# The check for silent overloads reports one that the plant does not have (open)

Found by `fuzz`, with seed 310017485. The check computes 13,890 kVA for a feeder rated at 12,960 kVA. Its breaker measures 385 A at 12.47 kV, about 8,500 kVA, so no alarm is due.

**Likely cause.** `findSilentOverload` omits cold load, which assumes that less load never raises a flow. On this feeder it does: the breaker measured 333 A at a higher load scale.

**Open.** The check is unchanged. The regression case of this name is expected to fail.

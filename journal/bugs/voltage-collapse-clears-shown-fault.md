# A voltage collapse before the trip cleared the faulted zone

Found by a tester (a model), with the real programs and a DNP3 outstation of its own. A bolted fault collapsed the voltage 1 s before its trip, and a tie closed onto it in 9 of 9 runs.

**Cause.** The adapter reset the flag under fault current. Its second rise, after the loss, ended the history. The count rule then took the breaker, which was live throughout that loss, for proof that no trip had caused it.

**Fix.** A flag that rises within `report_ms` of its reset continues the same passage. Independently, a switch that stayed live is no witness for a device with `latched_flags` if it flagged current toward that loss with no fuse between them. That also covers a silent switch at the entry.

Reporting the loss only when the current ends was rejected on paper: a meter that lags would delay every ordinary loss beyond `sense_ms`.

**Cost.** A second fault whose flag rises within `report_ms` of a reset merges with the first, as one just before the reset already did.

**Test.** `TestCollapsedSwitchKeepsItsPassageAndRefusesADeadOpen` and `TestBreakerThatFlagsAndStaysLiveDoesNotClearACollapsedZone`.

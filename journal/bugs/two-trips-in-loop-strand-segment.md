# Two trips in a loop left a healthy segment unproved

Found by `fenmark fuzz`. A crew had closed a loop by hand, two faults followed each other by 0.2 s, and no switch had a line test. Both currents passed through one healthy segment, which stayed dead.

**Cause.** In a loop, `hasSurplusExit` counted exits for 160 ms before the loss and entries for 240 ms, so that it never counted an exit without its entry.
The first trip lay between the two, which left two entries and one exit.

**Fix.** The argument holds for any pair of windows that differ by twice `sense_ms`: each counted exit has its entry counted, and so has the last trip. With as many exits as
entries, the last trip's current left too. A second pair, 320 and 400 ms, now applies if an exit was sensed together with the loss. It wholly contains any trip that the first pair divides.

**Cost.** None found.

**Tests.** `TestRegressions/two-trips-in-loop-strand-segment` and `seed-930044892` (K25) in `internal/check/fuzz`.

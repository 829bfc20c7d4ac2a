# Two trips in a loop leave a healthy segment unproved (open)

Found by `fenmark fuzz`. A crew has closed a loop by hand, two faults follow each other by 0.2 s, and no switch has a line test. Both currents pass through one healthy segment, whose 1,553 kW stay off.

**Cause.** The segment has two entries and two exits, and its verdict is `unproved`. In a loop, `hasSurplusExit` counts exits for 160 ms before the loss and entries for 240 ms,
so that it never counts an exit without its entry. By the logged times, the first trip lies between the two, which leaves two entries and one exit.

**Why it stays.** A rule that pairs those passages would allow an untested close, and needs a proof for loops. None was tried. The segment waits for a repair report.

**Test.** `TestRegressions/two-trips-in-loop-strand-segment` in `internal/check/fuzz`, expected to fail.

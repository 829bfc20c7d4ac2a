# A close with no line test energized a fault that a test had just met

Found by `fuzz`, seed 380003971 (`close_onto_fault`).

**Cause.** A breaker's line test failed, and a crew opened a switch among the tested segments 30 ms later. The report of the open arrived first. A tie with no line test then closed onto the part beyond that switch.
Admission waited for a pending test only if the new close reached the segment beside the tester.

**Fix.** A close with no line test waits for every pending test that was admitted for one of its segments.

**Test.** `TestRegressions/untested-close-behind-open-during-test`.

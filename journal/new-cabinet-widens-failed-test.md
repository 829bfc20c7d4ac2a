# A new cabinet widens a failed test beside a close by hand

Found by `fuzz`, with seed 400193294. A crew closed a switch by hand, its grant opened it again, and 0.16 s later a line test failed beside it.
When the tester's cabinet was replaced, the tested segment fell from needing a repair report to needing a line test.

**Cause.** The new cabinet discards the time of the test on the old clock. The carried set records what the test reached, but any close by hand
in a boundary switch's record may extend it. That switch's position becomes unknown, so the segment has no longer failed alone. It remains a suspect.

**Open.** No fix was tried. The carried set would have to tell a close that it has already judged from one that is reported later.
`TestRegressions/new-cabinet-widens-failed-test` is expected to fail.

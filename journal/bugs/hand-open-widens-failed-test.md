# A failed test counted as reaching segments behind an unmarked open

Found by `fuzz --ordinary`, in seed 31013219. A crew opened a manual switch with no mark. A later failed line test counted the segment behind it as certainly reached, so a repair report for that segment would have allowed a repeat of the test.

**Cause.** The extent took each unmarked switch with no controller as closed, although a controller behind this one had been dead beside a live zone.

**Fix.** Such a switch is in either position for the test if it lies between a dead sensor and one that has had supply since. With no sensor behind it, nothing shows the open.

**Cost.** The report of a segment behind it no longer allows another test of the same segments.

**Test.** The case `unmarked-open-widens-failed-test`, which failed in 22 of 22 runs, and now in none of 62.

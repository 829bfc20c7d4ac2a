# A close by hand just before a failed line test stranded a healthy segment

Found by a regression case, which 152e5b2 broke: since that commit, a located fault in a failed set no longer frees the other suspects. A crew closed a switch onto the fault 76 ms before a test from the far side failed.

**Cause.** If that switch was closed in the test, a retest without the fault is no repeat. The records prove that order, through the loss of voltage that three cabinets shared.
Comparisons search chains of only four constraints, so the position counted as unknown, and the retest as a possible repeat. A status with a short radio delay proved the order for a second, which started a retest in vain.

**Fix.** A position in a failed test that the short search leaves unknown is searched with chains of twelve. Every order is still proved, and each suspect still needs its own line test.

**Cost.** One longer search for a move that is nearly simultaneous with a failed test.

**What remains.** With `sense_ms` 0, the auditor takes any two events as ordered, but cabinets report whole milliseconds. In 1 of 82 runs of the case, a move 2 ms after the test could not be ordered, and the segment stayed dead.

**Test.** `TestRegressions/hand-close-onto-located-fault-during-test` in `internal/check/fuzz`.

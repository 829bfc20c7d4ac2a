# A failed line test beside a silent switch kept healthy load off

Found by the fuzzer. The load on the backup only selected the tie. Its test failed on a distant fault, and a controller on the way died meanwhile.

**Cause.** The test had certainly reached only the segment before the silent switch, so the planner never energized that segment. A close from beyond that switch is
no repeat: it reaches the segment only if the switch is closed, and the failed test then reached further. The estimator knew that, but was never asked.

**Fix.** If the planner finds no step and such a test exists, it plans again without that restriction. Each close must still pass `CheckEnergize`, in planning and in admission, which
refuses a possible repeat, a located fault, and a suspect with no line test. Tags and holds are checked as before.

**Cost.** A second run of the planner for such an area.

**Test.** The case `clear-load-stays-off-after-backup-load-rises` in `internal/check/fuzz`.

# After a loss of entries, healthy segments with no line test stay dead (open)

Found by `fenmark fuzz` (seed 311000468). One old disk loses an unacknowledged write just after a fault. Closing stops, and an operator resumes it.
No switch has a line test, so the healthy segments stay dead until they are reported repaired.

**Cause.** The lost entries may have held a located fault or a failed line test, so every segment that is dead when the loss becomes known counts as unproved. The manual says so, but the auditor makes no such exception.

**Why it stays.** No fix was tried. Here the controllers still held every event of the outage. A fix must prove that for each switch around the segment, and a mistake in that proof would close onto a fault.

**Test.** `TestRegressions/lost-entries-leave-untestable-segments` in `internal/check/fuzz`, expected to fail. The shrinker had removed the resume, which was put back.

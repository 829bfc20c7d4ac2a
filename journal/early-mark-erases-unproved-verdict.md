# An early closed mark erases an unproved verdict

Open. Found by a tester (a model). A crew closes a silent tie onto a dead lateral, which then has a fault and is `unproved`. An early closed mark of its manual switch clears it, and an untested close meets the fault.

**Cause.** `IsUnprovedBehindMark` keeps the verdict only of a segment with no controller, not of one whose controllers are silent.

**Test.** `TestEarlyClosedMarkKeepsAnUnprovedVerdict` in `internal/supervisor/execute`, expected to fail.

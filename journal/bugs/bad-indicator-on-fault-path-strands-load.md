# An indicator that was marked bad stranded healthy load

Found by `fenmark fuzz`, on networks with no line test.

**Cause.** Passages cannot be counted at a marked switch, so a segment beside it stayed unproved even if good indicators cleared its whole zone. A suspect that a mark added also outlasted a later trip that cleared it.

**Fix.** A mark adds no suspect in three cases:

- no current passed the good indicators around the zone that the marks form;
- one trip's current left that zone, by a way that leads through the segment;
- the segment was live at a later reported trip, and good indicators at all its closed switches sensed no passage.

**Why that is safe.** The verdict is never below that of the estimate which ignores the marks. A fault is shown only if its boundary indicators were correct, the marked one included, and that estimate then refuses the close.

**Tests.** The regression cases `bad-indicator-on-fault-path-strands-load`, `bad-indicator-beside-repaired-suspect`, `mark-after-trips-leaves-untestable-path` and `mark-after-trips-leaves-doubtful-segment` in `internal/check/fuzz`.

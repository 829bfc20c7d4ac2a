# Marking an indicator bad closed onto a located fault

Found by a tester (a model). The mark came 55 s after the fault.

**Cause.** Compaction had left that indicator as the only evidence, and a mark applies to past events.

**Fix.** A verdict is at least what it would be without the marks. A suspect that only a mark adds is `doubtful`, so a line test restores the healthy half of its zone.

**Cost.** A wrong indicator's false fault needs a repair report even after the mark. A second estimate runs beside a marked switch.

**Test.** `TestIndicatorMarkKeepsALocatedFault` and `TestLineTestRestoresASuspectThatOnlyAMarkAdds` in `supervisor/execute`.

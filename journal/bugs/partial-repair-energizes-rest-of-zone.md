# A report for one segment energized the rest of its zone

Found by a tester (a model). The answer had said that the report did not cover them.

**Cause.** One repaired member lowered the others from `in_zone` to `doubtful`.

**Fix.** A member leaves its zone only through its own report, supply or indication.

**Cost.** Each member needs a report.

**Test.** `TestReportForOneSegmentLeavesTheRestOfItsZone` in `supervisor/execute`.

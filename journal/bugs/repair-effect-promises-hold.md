# A repair report said that its lateral stayed held, and had it energized

Found by a tester (a model). `outages repair --found` behind a fuse that was marked open printed "Automation leaves l2 dead until the hold is released". The same write ended that hold, and a close followed 0.6 s later.

**Cause.** The effect read `Held` before the write. The rule that ends the hold lay inside the code that records the report.

**Fix.** `ListReleasedByRepair` changes nothing, and returns the holds that a report ends. The write releases exactly those, and its effect and its dry run name them, also where the report does not name their segments.
The same sentence was false for a lateral whose fuse is marked closed under a live trunk. That now gets "Treat that as LIVE".

**Cost.** None.

**Test.** `TestRepairReportSaysWhichHoldsItEnds`, `TestRepairReportDoesNotCallALateralBehindAReplacedFuseDead`.

# The upgrade from format 1 took a held fault as repaired

Found by a tester (a model). Releasing the hold then let any switch close onto it.

**Cause.** The upgrade assumed that a person's open had begun each held outage. A rejected plan holds segments too, and format 1 logged no zone.

**Fix.** Only a repair report clears a segment. A state that format 2 has already converted is corrected too.

**Cost.** A segment that is held during that upgrade needs a line test or a repair report.

**Test.** `TestUpgradeClearsOnlyASegmentWithARepairReport` in `supervisor/state`.

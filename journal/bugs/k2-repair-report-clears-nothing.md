# An accepted repair report could clear nothing, with no warning

Found by `fenmark fuzz`. Load then stayed dead.

**Cause.** A leader that had not heard a controller kept the report's time on that clock only in memory. The answer warned only if it had heard none on the segment's own boundary.

**Fix.** The answer names the segment as uncleared, unless a later status shows it live, or the log relates every nearest controller's clock to the report.
No log can date a report against a clock that nobody has read.

**Cost.** More reports must be repeated during a radio outage.

**Test.** `TestRepairReportNamesASegmentWhoseSupplyNoStatusConfirms` in `supervisor/execute`.

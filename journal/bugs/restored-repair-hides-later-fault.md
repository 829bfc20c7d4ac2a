# A restored repair report hid a later fault

Found by a tester (a model). The segment had been supplied and had tripped again since the backup, and its cabinets had restarted.

**Cause.** The replaced record's verdict of clear was carried over the lost entries.

**Fix.** After a known loss of entries, a dead segment beside a new cabinet is `unproved`.

**Cost.** It needs a line test or a new report.

**Test.** `TestRestoredRepairDoesNotClearALaterFault` in `supervisor/execute`.

# The report ignored `--at`

Found by a tester (a model). A fuse that was replaced after 8 s, and entered 45 s later with that time, had an interruption of 53 s.

**Cause.** The stated time reached only the sentence of the write's event.

**Fix.** After a mark, a repair report or a completion with a time, the leader dates each change of supply that the write has logged for a segment with no controller of its own.
A start goes into the record's offset, unless a passage or a sensor has dated it. An end goes into its last interruption, and is never earlier than its start or than the last return of its trunk.

The first version let the report and the trend take a stated end for a correction, which has no event of its loss. A tester (a model) found customers that stayed in the trend, and a split segment that was counted twice (`TestStatedEndCountsEachCustomerOnce`).

**Cost.** One field in the log. A write with a time copies the records of its zone.

**Tests.** `TestMarksDateAnUnsensedInterruptionByTheirStatedTimes`, `TestCompletionDatesAnUnsensedInterruptionByItsStatedTime` and `TestReportUsesTheStatedTimeOfTheWork`.

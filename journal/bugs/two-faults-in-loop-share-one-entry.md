# A second fault's current cleared the zone of the first

Found by `fuzz --ordinary --practices`, in seed 740001593. A crew had closed a tie, which backfed a lost source. Two faults started together, one on each side of that source's bus. The current of the far one left the zone of the near one, which then counted as clear.

**Cause.** The count rule read one zone at a time. An exit through a recloser that does not trip is no sign of a second fault, since that recloser may have failed. A breaker never fails.

**Fix.** `traceExitsToSource` follows an exit toward another source. If the current passed a breaker into that source's bus, each zone on the way is `in_zone`, and needs a repair report.

**Cost.** In a loop, a zone waits for the reports along its exit. The healthy zones on such a way stay dead until a patrol, which the audit counts as stranded load.

**Failed attempt.** Requiring only a line test let one meet the near fault in 11 of 11 runs. That fault gives the same readings in any of those zones, so no test can avoid it.

**Test.** The marker of the case `two-faults-in-loop-share-one-entry` allows no failure of safety, and `TestOtherHistoriesGiveTheSameReadings` plays both histories.

# A second fault's current cleared the zone of the first

Found by `fuzz --ordinary --practices`, in seed 740001593. A crew had closed a tie, which backfed a lost source. Two faults started together, one on each side of that source's bus. The current of the far one left the zone of the near one, which then counted as clear.

**Cause.** The count rule read one zone at a time. An exit through a recloser that does not trip is no sign of a second fault, since that recloser may have failed. A breaker never fails.

**Fix.** `traceExitsToSource` follows an exit toward another source. If the current passed a breaker into that source's bus, each zone on the way needs a line test.

**Cost.** In a loop, a zone waits for the reports along its exit. The healthy zones on such a way stay dead where no switch can test them.

**Limit.** The near fault gives the same readings in any of those zones, so one line test meets it. The audit calls it located, since its tree of the trip ends at the source's bus.

**Test.** The marker of the case `two-faults-in-loop-share-one-entry` no longer allows `wrong_estimate`, and `TestOtherHistoriesGiveTheSameReadings` plays both histories.

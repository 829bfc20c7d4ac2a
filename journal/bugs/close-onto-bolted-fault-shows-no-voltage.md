# Closes onto a bolted fault were repeated without end

Found by `fuzz --devices dnp3 --ordinary --practices --with voltage-collapse`: 71 of 600 seeds from 54000001 closed onto a shown fault, against 1 with ideal devices.

**Cause.** A close or a reclose onto such a fault brings no voltage, so no switch reported a loss, and only losses are judged.

**Fix.** The adapter records a close onto a live side, a flag or a trip with no voltage as a return and a loss. That alone left 4 of 250 seeds. The switches beyond the fault see no such supply, and their settled outage then covered the new loss. So for a device with `latched_flags`, only a lasting supply of another switch covers a loss. A flag that arrives together with the return of voltage now belongs to the next loss; before, each shot of an early flag ended the history.

**Cost.** A close whose far side stays dead, and a flag beside a dead side, are reported one `report_ms` later.

**Test.** `TestSupplyThatShowsNoVoltageIsALossWithItsPassage`, `TestFlagThatComesWithTheReturnOfVoltageBelongsToTheNextLoss`, and the cases `close-onto-bolted-fault-shows-no-voltage` and `backfeed-onto-bolted-fault`.

# Closes onto a bolted fault were repeated without end

Found by `fuzz --devices dnp3 --ordinary --practices --with voltage-collapse`: 71 of 600 seeds from 54000001 closed onto a shown fault, against 1 with ideal devices.

**Cause.** A close or a reclose onto such a fault brings no voltage, so no switch reported a loss, and only losses are judged.

**Fix.** The adapter records a close onto a live side, a flag or a trip with no voltage as a return and a loss. That alone left 4 of 250 seeds. The switches beyond the fault see no such supply, and their settled outage then covered the new loss. So for a device with `latched_flags`, only a lasting supply of another switch covers a loss. A flag that arrives together with the return of voltage now belongs to the next loss; before, each shot of an early flag ended the history.

A first version took a flag within 200 ms of a loss for a late one, and ended the history. That erased a second fault during a collapse (seed 54200211), so a closed switch now records each such flag as a supply. A dead side beside a live one also proved a silent switch open during a collapse (seed 54000246); that difference must now outlast a trip.

A tester (a model) then found that the fix stranded the healthy segment beyond such a fault, at a `sense_ms` of 1,400. The switch between them lagged in its count, and its record was restarted before it had shown that no shot passed it. That restart now waits for the lockout, and twice `sense_ms` (`bolted-fault-reclose-strands-far-side`). The second wait alone failed at once, with a restart between a shot and its report. With both, seeds 1 and 2 pass and seed 3 still fails, so the case stays expected to fail. In one run on real processes the far side was restored, and the near side stayed `unproved`: the inserted loss preceded the true return of the other side, which ended the history. It now follows it (`TestShotThatShowsOnOneSideKeepsTheHistory`). The tester's script then passed 4 of 6 runs.

The restart could also come between a commanded close and its report, and so erase the proof that no current had passed. It now waits for such a close. A wait until the far side was judged, tried first, changed nothing by itself.
With the other waits it ends the case: seeds 4 and 7 of the first 8 failed, and now none of 24. The breaker's close had counted as a possible supply of the far side, whose judgement then outlasted those waits.

**Left open,** and [mostly fixed since](collapse-hides-fault.md). A zone is judged while the collapsed fault still burns. A second fault that begins before the trip is then cleared until its flag is reported (`fault-during-collapse-is-cleared`), or for good if it lies nearer the source, where one flag covers both (seed 54000170). A zone behind a silent switch learns nothing of a supply that met a bolted fault (seed 54000060).

**Cost.** A close whose far side stays dead, and a flag beside a dead side, are reported one `report_ms` later.

**Test.** `TestSupplyThatShowsNoVoltageIsALossWithItsPassage`, `TestFlagThatComesWithTheReturnOfVoltageBelongsToTheNextLoss`, `TestCollapseProvesNoOpenBeforeItsTripIsDue`, and the cases `close-onto-bolted-fault-shows-no-voltage` and `backfeed-onto-bolted-fault`.

**A second incident.** In 4 of 6 runs of that case, the report filed the faulted segment under a new incident. The switch that missed the shots moved the earliest time of its loss beyond the latest, and that passed for
another loss. Bounds that contradict each other by any amount now move no segment, and 12 of 12 runs pass.

# A fault during an unmarked close counted as clear

Found by `TestRandomCrewSequences`. A crew closed a manual switch with no mark, a fault behind it tripped the breaker, and the crew opened it again. Closing it was then advised, onto the fault.

**Cause.** The switch counted as open, so every way into the segment seemed to have an indicator, and none had flagged an entry. That a sensor had seen a supply which no recorded position explains was ignored.

**Fix.** If an observed loss has no supply path and may have come with a sag, a segment beside an open switch with no controller is unproved. It needs a line test or a repair report. No verdict is lowered.

**Cost.** After such a trip, a healthy segment behind the switch waits for a line test or a patrol too.

**Limit.** With no sensor behind the switch, the observations equal those of a fault on its supply side with the switch open throughout. Only a mark [tells them apart](unmarked-close-hides-unsensed-fault.md).

**Test.** `TestFaultDuringAnUnmarkedCloseIsNotClear` in `internal/supervisor/execute`.

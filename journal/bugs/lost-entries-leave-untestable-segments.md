# After a possible loss of entries, healthy segments with no line test stayed dead

Found by `fenmark fuzz`. In seed 311000468, one old disk loses an unacknowledged write just after a fault. In seeds 210012485 and 210021121 nothing is lost:
an election is unproved, and one tie of the dead area is silent for a few seconds. The healthy segments then stayed dead until they were reported repaired.

**Cause.** The leader assumed that a line test had failed in a lost entry, and no later report could refute that.

**Fix.** The assumption ends for a segment once the switches' records exclude such a test. The search starts at the segment, and crosses every switch whose record shows it closed at any time.
Each switch around the segments that it reaches must have a gap-free record with no failed test, from before the end of the segment's last lasting supply until the lost commands have expired. The result is logged, so dropping events later changes nothing.
An assumption that rests only on an unproved election also ends when the same leader proves that no entry was lost (seed 300015499).

**Why it is safe.** A test reaches a segment only through closed switches, so its switch is among those examined, and its record would hold the event. A switch with no controller, a silent one, a gap or a new cabinet
prevents the proof. The same records hold the trip's indications, so a located fault is derived again. Tags and holds are checked elsewhere, and a known loss still stops closing until an operator resumes it.

[A later fix](takeover-strands-every-outage.md) makes that proof work on an ordinary fleet.

**Cost.** Beside a switch with no controller, or one that has failed any line test, the segment still needs a line test or a repair report.

**Tests.** `TestCompleteRecordsRefuteALostLineTest` and `TestRestoreForgetsNoFailedLineTest` in `internal/supervisor/execute`. The cases `lost-entries-leave-untestable-segments`, `silent-tie-at-unproved-election` and `log-proved-complete-beside-silent-tie` in `internal/check/fuzz`.

# A supplied suspect with no sensor stayed listed as dead

Found by a tester (a model) on real processes. A crew supplied two suspects by hand, with no repair report. The one with no sensor stayed dead and faulted, and its customers counted as out.

**Cause.** Only a segment's own switches could prove its supply.

**Fix.** A segment with no sensor shares the lasting supply of the sensors that closed, unmoved manual switches join to it, if all of them show one.
A crew that has opened such a switch and not yet marked it gives the same observations. So the log records when such a supply ended a fault (`assumed_supply_ms`), and an open mark that cuts the segment off reinstates the fault.

**Cost.** For 24 hours, or until a repair report, a later open makes a healthy segment a suspect again. A suspect behind a fuse or a closed mark still needs a repair report: the fuse may have blown, and the mark may be early.

**Test.** `TestCrewRegressions` and `TestLateOpenMarkReinstatesAFault` in `internal/supervisor/execute`.

# A sectionalizer was opened as dead under fault current

Found by a tester (a model), with the real programs and a DNP3 outstation of its own. The voltage collapsed 2 s before the trip, and the switch interrupted 3 kA, in 5 of 5 runs.

**Cause.** The interlock took two dead sides for no current.

**Fix.** A dead open is refused above 10 A. Its repeat could then start just after the trip, in the first dead time. So the leader also waits for the nearest recloser while that has a flag less than 5 s old and has not tripped.

**Cost.** A meter that lags delays the isolation by its lag. Protection that takes over 5 s leaves that second race open.

**Test.** `TestCollapsedSwitchKeepsItsPassageAndRefusesADeadOpen` and `TestNothingOpensBetweenACollapseAndItsTrip`.

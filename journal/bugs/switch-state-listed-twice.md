# `GetSwitchStates` listed a switch twice

Noted by a model. The request named the switch and its feeder.

**Cause.** Repeated ids were removed only within each of the two lists.

**Fix.** A feeder adds only the switches that the request does not name.

**Test.** `TestSwitchNamedByIDAndByFeederGivesOneState` in `internal/server`.

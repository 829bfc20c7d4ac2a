# A stuck tie's retry hid an overload

Found by the fuzzer. A feeder ended at 117% of its rating with no alarm.

**Cause.** [The earlier fix](stuck-tie-voids-measurement.md) left the dead segments behind the tie out of the feeder, but not out of its load flow. A measurement during a retry
credited the excess current to them.

**Fix.** Every load flow of the present load takes an open, stuck switch as open. Admission still counts its close.

**Cost.** None.

**Test.** The case `stuck-tie-hides-overload` in `internal/check/fuzz`.

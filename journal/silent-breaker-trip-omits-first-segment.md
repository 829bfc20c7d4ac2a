# The faulted first segment behind a silent breaker is not listed

- **Found by** a tester (a model), on the real system.
- **Symptom.** A silent breaker trips, and the only other sensor lies behind a fuse or a manual switch. The sensed segment is listed as `position_unknown` or `unproved`. The faulted one is not, and its repair report answers "There is supply, and no known fault".
- **Cause,** from the code. No position is proved, so the breaker counts as closed, and `spreadSupply` passes the source's supply through it.
- **Open.** No fix was tried.
- **Test.** `TestDeadSegmentBehindASilentSwitchIsListed/trip`, expected to fail.

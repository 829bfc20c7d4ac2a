# Three simultaneous faults leave a healthy suspect untested (open)

Found by `fuzz`, with seed 310025696. Three faults occur on one feeder within 21 ms. One is repaired, and the leader's disk fills. A healthy segment stays dead as `faulted`.

**Cause.** A test of `f3-b1` and `f3-b5` fails. A crew removes the fault of `f3-b1`, which passes alone 0.35 s later, and the repair is reported 0.8 s after that.
A segment that passes before its repair report cannot have failed the test, so `f3-b5` counts as faulted. The auditor accepts that proof only from a supply of 5 s. No limit on interruptions is involved.

**Open.** No fix was tried. The regression case of this name is expected to fail.

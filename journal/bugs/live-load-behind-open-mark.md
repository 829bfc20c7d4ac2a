# Admission ignored live load behind an open mark

Found by `fuzz --ordinary --practices`. Seven seeds with an overload by a close all had an open mark that preceded its move, which the guarantees stated as a limit.

**Cause.** That limit was too wide. In its own test, a controller behind the marked switch still sensed voltage, so the histories of an early mark and a true one differed.

**Fix.** The checks of limits and allowances count a switch that is marked open as closed while both sides are live, and one has no recorded source. No close may draw its supply through it.
The planner does not count that load, so admission refuses its close until the switch has opened.

**Result.** Four of the seven shrunk cases pass. In the others the load was dead or had no sensor. On 600 new seeds with `--with undeclared-work,no-controller,tight-ratings`, the same 29 fail with and without the change, none by an overload.

**Tests.** The cases `live-load-behind-open-mark` and `live-load-behind-open-mark-exceeds-allowance`. `early-fuse-mark-overloads-backup` shows the remaining limit.

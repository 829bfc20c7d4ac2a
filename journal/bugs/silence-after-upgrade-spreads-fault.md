# Silence just after an upgrade made healthy segments faulted

`TestEarlierReleaseUtilityResumes/second-release` failed once at a load average near 190: `f1` and `f3` were `faulted` beside the stored fault of `f2`, and stayed so.
Pausing the field process of that fixture for 6 or 10 s at its start reproduced it in 2 of 2 runs.

**Cause.** The upgrade counts each stored outage again, and imposes the stored fault. Silent switches join their segments to one zone, unless a fault was located in it earlier and no mark has extended that fault.
Every imposed fault counted as extended. The new cabinets then had no events that could lower the verdict.

**Fix.** An upgrade imposes `faulted`, as a change of the model does, and a mark at most `in_zone`. Only the second counts as an extension. After a pause of 10 s, the first and the second release's fixtures give the expected outages.

**Cost.** None.

**Test.** `TestSilenceAfterAnUpgradeSpreadsNoLocatedFault`.

# A fault behind a fuse is not located if the fuse's supply side has no sensor

Found by a tester (a model) on real processes.

**Steps.** The feeder is `cba a1 sa2 a2 fu l1`. sa2 has no controller, and fu is a fuse (a recloser with no controller). Fault l1.

**Seen.** The history says that fu tripped, but l1 has the cause `no_path`. `repairs` is empty, no next action asks for a tag or a crew, and the report has `held_fault` false.
If sa2 has a controller, l1 is `faulted`.

**Cause.** The loss that the fuse's trip implies for l1 spread back through the fuse to a2, which has no record to refute it. The fuse then lay inside the zone instead of on its boundary, so the verdict was only "unproved".

**Fix.** An unobserved loss does not pass a tripped fuse into an unmeasured segment that closed manual sectionalizers join to one whose records end live after the trip (`hasJoinedLiveSensor`).

**Cost.** The assumption and the limits are those of [replaced-fuse-invents-fault](replaced-fuse-invents-fault.md).

**Test.** `TestFaultBehindAManualSwitchAndAFuseIsLocated`.

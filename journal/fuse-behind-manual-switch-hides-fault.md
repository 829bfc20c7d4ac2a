# A fault behind a fuse is not located if the fuse's supply side has no sensor

Found by a tester (a model) on real processes.

**Steps.** The feeder is `cba a1 sa2 a2 fu l1`. sa2 has no controller, and fu is a fuse (a recloser with no controller). Fault l1.

**Seen.** The history says that fu tripped, but l1 has the cause `no_path`. `repairs` is empty, no next action asks for a tag or a crew, and the report has `held_fault` false.
If sa2 has a controller, l1 is `faulted`.

**Likely cause.** `Estimate.isOnlyTrip` follows the passage across silent switches, but the verdict for l1 reaches only "unproved" when a2 has no record of its own. `carryInferredFault` keeps no verdict below "in zone".

**Open.** `TestFaultBehindAManualSwitchAndAFuseIsLocated`.

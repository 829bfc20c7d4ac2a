# A fault behind a fuse ranked as restoring nobody

Suspected by a tester (a model), and reproduced in a unit test: the repair of a 2,030 kW lateral had a gain of 0.

**Cause.** The ranking closed only switches with a controller.

**Fix.** It also closes the normally closed switches with no controller at the repaired fault, as the crew would. No switching depends on the ranking.

**Cost.** The gain assumes that close, even if the switch is tagged.

**Test.** `TestRepairBehindAFuseRestoresItsLateral` in `internal/repair`.

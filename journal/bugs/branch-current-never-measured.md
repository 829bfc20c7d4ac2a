# A sectionalizer's excess current was never measured

Found by a tester (a model). One segment's load rose fourfold while its feeder's total stayed below the forecast. A pickup took its switch to about 139% of the rating with no alarm.

**Cause.** Only a change of the breaker's current started a comparison with the model. That used the other switches' last heartbeats, which could predate the change, and was not repeated.

**Fix.** A new current from any switch starts a comparison. One that lacks a usable sample of any remote switch is repeated every 5 s, since that switch's next report may bring no change.

**Cost.** More load flows while load changes, and on feeders with a silent switch. That work was not measured.

**Limit.** A sectionalizer reports its current with its heartbeat, and the measurement follows about a second later. A close in between is checked against the earlier figure.

**Test.** `TestBranchExcessIsMeasuredAtConstantBreakerCurrent` in `internal/supervisor/execute`.

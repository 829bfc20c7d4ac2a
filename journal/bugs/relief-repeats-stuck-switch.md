# Relief commanded a stuck switch without end

Found by a tester (a model). The overload lasted, although another switch could have ended it. A plan that waited for approval at one of the feeder's ties also prevented relief (`proposed-plan-disables-relief`).

**Cause.** Relief ignored the logged stuck mark. A feeder counted as being switched, and so was not measured, while any plan named one of its switches.

**Fix.** Relief passes over stuck and reserved switches. Only a released command that can still move a switch delays a measurement.

**Cost.** None.

**Tests.** `TestReliefPassesOverAStuckSwitch` and `TestProposedPlanDoesNotPreventRelief` in `internal/supervisor/execute`.

# An operator's open to a silent controller stayed `running`

Found by a tester (a model). The manual says that it fails after about 4 s.

**Cause.** Only the controller's answer, or a sighting, ended a released step.

**Fix.** The step fails once its command can no longer move the switch and the controller is silent. The failure says that the switch may have moved.
The command stays unresolved in the log, so a close remains in doubt, and a late report still holds an open and makes the plan applied.

**Tests.** `TestUnansweredOperatorOpenFails` in `internal/supervisor/execute`.

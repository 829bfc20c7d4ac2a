# A withdrawn return still closed a switch in advisory mode

Found by a model that read the approval code. A return approved a close whose command was lost. The operator withdrew the return.
When the radio came back 2.2 s later, the supervisor released a new command, and the switch closed.

**Cause.** A return's approval was logged as an operator's, so it outlasted the return.

**Fix.** A step records that a return approved it. `updateApproval` checks that approval again before every release, and ends it once
the return no longer covers the plan. A command that is already released runs to its result.

**Why the checks missed it.** A scenario cannot withdraw a return, so neither `fuzz` nor the auditor has seen a withdrawal.

**Test.** `TestWithdrawalEndsTheApprovalOfAReturn` in `internal/supervisor/execute`.

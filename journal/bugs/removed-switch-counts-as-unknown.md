# The client recorded a removed switch as unknown

Found by a model that replayed fuzz seed 300000272 on an ideal radio. Two `model_edit` events remove ties, and `audit` reported 13% of unknown states against promise 7's 5%.

**Cause.** The check was wrong. The client asks by feeder, and records each switch that an answer omits as `unknown`. It took that list from the plant's network.
The supervisor rightly omits a switch that an administrator has removed, so it had refused nothing.

**Fix.** The simulator passes the API's answer to each model change to the client. An omission is excused only while the last acknowledged model lacks that switch.
A refused or unanswered change excuses nothing, and an explicit `unknown` always counts. The auditor is unchanged.

**Tests.** `TestRegressions/removed-switch-counts-as-unknown` in `internal/check/fuzz`. `TestOnlyAcknowledgedRemovalExcusesOmittedSwitch` gives the client doctored answers.

# The advised `forecast --discard-measured` did nothing, and exited 0

**Found by** a tester (a model), on real processes. After a load spike, a pickup waited with the cause `limit`. The command that its next action named printed the forecast, wrote nothing, and left the load dead. `ec8eac45` does the same.

**Cause.** With no step, `forecast` is a query, and it ignored the flag. The advice named that form.

**Fix.** The flag with no step is a usage error, and the advice names the form with steps, as the manual did. Sending the forecast in force again was rejected: it would race another operator's forecast, and shift each step by the request's delay.
`mode` and `allowance` already refuse a write's flags with nothing to write.

**Cost.** The operator types the forecast again.

**Test.** `TestDiscardOfMeasuredLoadNeedsForecastSteps`, which fails without the fix.

# An overloaded backup got no relief and no alarm if the forecast was right

Found by a tester (a model). A backup carried 128% of its rating for a minute. Testers also found no alarm outside automatic mode (`overload-alarm-missing-outside-automatic`),
and no relief for a source that a sibling feeder overloaded (`source-overload-gets-no-relief`). New ratings were never checked against the present load.

**Cause.** Limits were checked only on a feeder whose current exceeded the model, and the only alarm came from a relief plan.

**Fix.** Every change of current, forecast, model or position checks the feeder, and logs the broken limit, from which the alarm comes. The feeders that share the limit are then checked.
Load is dropped only for a limit that the present load breaks, or a mistyped forecast would drop every pickup. For a forecast overload it is only transferred.

**Cost.** A forecast overload that no transfer can prevent lasts from its start until it is measured, a few seconds. A network that breaks a limit in its normal state has a standing alarm.

**Tests.** `TestForecastOverloadIsLoggedAndRelievedOnceMeasured`, `TestForecastOverloadIsRelievedByATransfer`, `TestOverloadIsLoggedInEveryMode`, `TestRatingBelowTheNormalLoadIsLogged`,
`TestCloseByHandIsCheckedAgainstRatings` and `TestSourceOverloadIsRelievedOnASiblingFeeder` in `internal/supervisor/execute`, and `TestSharedOverloadRaisesOneAlarm` in `internal/console`.

# A later forecast step that is too high excuses cold load

Found by a fixer (a model), as the remainder of [a forecast that was too high](high-forecast-excuses-cold-load.md). The forecast is right now, and a later step is so high that
the normal state breaks a limit. The true load rises less, to just under that limit, while a pickup's cold load lasts. The element is then overloaded.

**Cause.** Promise 3 disregards cold load at a scale at which the normal state breaks the limit. The true scale is in no step of the forecast.

**Open.** At the close, nothing tells this history from the one in which the forecast comes true. There, promise 6 requires the close. Afterwards, the measured overload raises an alarm and starts relief.

**Test.** `TestPickupKeepsItsLimitIfALaterStepIsTooHigh`, expected to fail.

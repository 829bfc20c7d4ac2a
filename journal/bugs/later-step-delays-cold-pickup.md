# A later forecast step excuses no cold load

Found by a fixer (a model), as the remainder of [a forecast that was too high](high-forecast-excuses-cold-load.md). Promise 3 disregards cold load at a scale
at which the normal state breaks the limit. If that scale is a later step, nothing has confirmed it.

A feeder of 3,000 kVA has 3,000 kW, of which 2,400 can be restored, with a cold load of 1.5. The forecast is 0.6 now, and 1.2 in ten minutes. These two histories agree until the close:

| the load in ten minutes | with the close | without it |
| --- | --- | --- |
| 1.2, as forecast | Promise 3 excuses 4,320 kVA. | Promise 6 is broken. |
| 0.95 | 3,420 kVA, where the normal state keeps the rating | No overload |

**Choice.** Safety wins. Only the measured part of the scale in force excuses cold load. Otherwise the state must keep the limit, with cold load, at the highest scale at which the normal state does.
That applies only if the step can begin before the cold load ends. The load waits with the cause `limit`.

**Open.** The auditor still requires the close in the first history.

**Tests.** `TestPickupKeepsItsLimitIfALaterStepIsTooHigh` in `internal/supervisor/limits`. The case `later-step-delays-cold-pickup` in `internal/check/fuzz` is expected to fail.

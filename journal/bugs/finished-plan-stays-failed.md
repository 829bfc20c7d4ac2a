# A plan whose steps were all reached stays `failed`

Found by `fuzz`, in two seeds with the reference radio.

| seed | circumstances |
| --- | --- |
| 400158081 | Three faults, a tie closed by hand and an operator's open, while one leader is partitioned and the next is killed. |
| 400183455 | The replicas' links have a delay of 0.8 s for a minute, and a model change that removes a tie is requested meanwhile. |

**Causes.** In the first, a grant opens the switch 15 ms before a client sees the operator's plan fail. The leader probably counts that open as later, and no later grant completes an operator's plan.
In the second, the model change drops the failed step of the removed tie, so the plan lists only steps that were reached.

**Fixed sibling.** If such a plan had a second failed step, a late move of that switch could make it `applied`. A plan that loses a failed step can no longer be completed (`TestPlanThatLosesAFailedStepCannotBeCompleted`).

**Fix of the second.** A finished plan keeps the steps of removed switches, with their ids, in `removed_steps`, and the API lists them in their original order.

**Fix of the first.** See [its entry](trip-before-failure-is-seen.md).

# An open that was logged and then failed looked done

Found by a tester (a model) in a browser. After Cancel at "The outcome is unknown", the page said "it TOOK EFFECT" while the line was live. An accepted open that failed gave no notice and no alarm, and the CLI exited with 0.

**Cause.** The write of a move only starts a plan, and no client followed that plan.

**Fix.** The page follows the plan of a move, a line test or an approval to its end, also after a cancellation that came too late. `switches open` waits for its plan, and exits with 3 unless that is applied.
The alarm `move_failed` reaches the other operators, and a page that was closed.

**Cost.** `switches open` takes as long as the switch. `switches close` still returns at once, and says that its plan has only begun: a failed close leaves nobody wrongly sure of a dead line.

**Test.** `TestCancelledOpenThatWasLoggedAndFailedIsNotCalledDone`, `TestFailedOpenHasANoticeAnAlarmAndAnExitStatus`. Both jam the switch, which fails the plan with no race.

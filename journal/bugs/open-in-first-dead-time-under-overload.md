# An overloaded leader opened a `start` switch in its breaker's first dead time

Found by the audit of a full-size `hurricane-full` at `dc681f36`: twice in 41,000 faults, while the leader's machine had lost half of its CPU.
The leader released the open of a slow sectionalizer about 0.75 s after the trip, and the first reclose drove fault current through it. No release has the bug.

**Cause.** With a backlog and more than 10 lost sources, the leader stores a breaker's status at once and postpones its logging (`f2846c6f`). The draft then shows the breaker closed and in no sequence.
`findLockout` took the recent `Link.SampledAfter` as proof that the breaker had not tripped, although the draft lacked the trip in that status. So neither the planner nor the release awaited a lockout.
`needsEarlyRecord` logs such a status early only once the feeder's first segment is logged as dead, and the reports beside the fault can come first.
The fuzzer's networks have too few sources to reach that path, and the test of the lost grid had no reclosing.

**Fix.** `Term.IsLoggedUntil` dates the draft by a status only if that status is logged. `findLockout` uses it, and also awaits a breaker with a lost source whose unlogged status shows a sequence.
`mayBorderUnreportedSequence`, which delays the confirmation of a tag, made the same comparison and now uses it too. Those last two changes come from reading, and have no test of their own.

**Reproduction.** A simulation of 1,000 ordinary feeders, with 1,000 faults in 10 s, 12 lost sources and 10% radio loss. `MaxUrgentCount` was 32 and `BatchWindow` 100 ms.
Every breaker had `reclose_s` 2, 5, 15 and no line test, and every remote sectionalizer a `start` interlock and an `open_ms` of 7,000. Seeds 5 to 9 gave:

| | before | after |
| --- | --- | --- |
| recloses through an opening switch | 4, in 2 of the 5 runs | 0 |
| pairs of a turn and a breaker in a dead time, with a dead segment that awaited no lockout | 238 | 0 |

In all 238 the status was unlogged and the first segment was logged as live. The full-size run has no record of the postponement, so its two cases match this cause by their symptom and conditions only.

**Cost.** Such an outage waits until the breaker's status is logged, at the latest in the turn of its region.

**Tests.** `TestStartSwitchAwaitsTheLockoutOfABreakerWhoseTripIsNotLogged` keeps one status out of the draft.
`TestOutagesAwaitTheLockoutOfABreakerWithAPostponedStatus` plays a storm through the real queue. Without the fix, 539 of its 4,556 checks fail.

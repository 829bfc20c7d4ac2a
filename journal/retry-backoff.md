# Retries of stuck switches back off

## Problem

With every switch of one feeder stuck, the leader made about 80 plans and 160 log entries a minute, for as long as they were stuck. Each failed switch was left out for a constant 2 s, and each retry was a new plan.

Retries cannot stop, since nothing reports that a mechanism is free. Promise 6 gives a single fault's load 30 s from then, which bounds the interval.

## Attempts

Plans a minute, from minute 10 to 15, for a breaker, three sectionalizers and a tie:

| each row adds to the one above | plans | log entries |
| --- | --- | --- |
| constant 2 s | 80 | 160 |
| a quarter of the time for which the switch has been failing, up to 16 s, with one plan for all the opens | 7.2 | 25.6 |
| **no close is planned on a retry of an open** | 3.6 | 25.6 |

- At 16 s, the retries of one incident fall on the same instants, and the phase depends on the incident. A stuck switch behind another is retried with it, and not after its failure. If both are free, that costs an open and a close.
- In the second row, each round also left an empty cancelled plan. Between the failures of two opens, the planner added a close that relied on the second.
- Stuck ties still take turns, 2 s apart, but each has its own interval. One shared interval was rejected on paper: the last of three ties would wait 48 s.
- The series is not logged, so a new leader starts again at 2 s. The alarm `stuck_switch` is raised at the first failure.

**Tests.** `TestRetriesOfStuckSwitchesBackOffAndEndInRestoration` and `TestEachStuckTieIsRetriedWithinTheLongestInterval`.

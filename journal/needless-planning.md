# Planning that finds nothing

## Problem

At full size the loop of `hurricane-full` stayed 85% busy after the last fault. In that phase 46% of it was the restorer's serial part: 24% to choose the sources that an area watches, and 11% to search for retests.
Earlier in the storm, limit checks were 19% of the loop, and reviews of feeders 15%.

I labelled each decision with its cause, and with whether it changed the log. In a hurricane on 500 feeders, **about 97% of the decisions changed nothing**. Timers caused half of them, and a third of the leader's CPU went to searches for a transfer that found none.

## Roofline

An outage needs a decision for each of its reports that can change a plan, which is about ten, and none while nothing changes. That hurricane has about 930 switching commands and took 29,500 decisions.
A close needs one admission, of about 0.3 ms with a cold cache. Releasing took about 2.8 ms for each command.

## Measurements

Each figure is the leader's CPU time in one run of the simulator, from a profile, with one worker and one query a second. The machine's load average was 40 to 110 on 32 cores, and equal runs differed by up to 20%. The counts are exact.

| run | workload, seed 1 | a turn at most every |
| --- | --- | --- |
| H | `hurricane-full`, 500 feeders | 50 ms |
| G | `grid-return`, 200 feeders, 200 s and a tail of 120 s | 50 ms |
| B | `blackout`, 1,000 feeders, 1,600 faults | 20 ms |

Each row compares a commit with its parent, or with the row above.

| commit | gain | cost |
| --- | --- | --- |
| Solve fewer load flows in a feeder's review | Reviews: H 3.3 to 2.4 s, G 0.75 to 0.48 s | A switching feeder whose meters agree with the model is checked at the model's load, as a steady one is. |
| Repeat no admission while a close awaits its reclose blocks | Releasing: H 2.6 to 1.3 s. Measured together with the row above and the next. B's trace is identical. | None seen |
| Bound the walks through ties in doubt | A check beside 500 meshed feeders visits at most 50 buses, not all. Not timed at full size. | A tree that reaches over 16 other sources counts as a loop. |
| Take work out of the serial part of a decision | Applying decisions: H 5.5 to 2.8 s, G 2.7 to 1.2 s, B 1.2 to 0.65 s | The watchers' walk moved to the workers. |
| Review a settled area at doubling intervals from the start | Decisions: H 28,813 to 20,825, G 20,580 to 15,391, B 25,681 to 21,622 | See below. |
| Back off the searches for a transfer that find none | Those searches: H 17.1 to 7.4 s, G 4.6 to 3.5 s | Beside continual changes, a transfer could start up to 80 s later. [That broke a time limit](bugs/transfer-waits-for-search-pause.md), so the pause is now shorter, and this gain smaller by an unmeasured amount. |
| Search for retests on the area's worker | Applying decisions: H 2.0 to 0.49 s, G 1.3 to 0.58 s, B 0.82 to 0.55 s. The traces are identical. | A search that finds a retest is made twice. Under the utility's allowance it stays serial. |
| Admit an interruption only once its controllers and blocks are ready | Not measured apart. Those checks were 6% of the loop at full size. | An inadmissible transfer polls its controllers before it is cancelled. |
| Rank a dead lateral by its anchor, and sum the utility's load on workers | Not measured apart. The backlog's heap was 16% of the loop in a lost grid at full size. | |
| Wake only the areas around a switching order; Review an area under the utility's allowance only when the load has fallen | No decision elsewhere, and none while the allowance stays full. Tests count them. | |

Over the fourth to sixth rows, H's avoidable customer-minutes went from 31,756 to 32,694, and B's from 7,928 to 7,916. Over the first seven, the same 22 of 700 seeds of `fuzz --ordinary --practices` and the same one of 1,500 default seeds failed before and after.

## The reviews

Every wake kept an area at one review in 2 s for 24 s, and capacity that a neighbour freed counted as a wake. Now only an area with an unresolved step, sequence, report, refusal or failed test keeps that interval.
The others double it from the start. The reviews were thinned, not removed, since nothing lists every timeout that a decision reads. `fuzz` now plans each idle area at the end of a case, and fails with `missed_wake` if that changes the log. No seed has.

Two inputs that time alone changes were missed at first, and existing tests found both:

- The end of a backup's cold load had a timer only after 52 s. A limited area now has one from the second review on.
- The extent of a failed test can widen with a heartbeat, which wakes nothing. That widening is itself a defect: `closed-mark-locates-neighbours-fault` shows it under seed 7 with either schedule.

## Not done

- **Memoizing the planner** was rejected by reasoning. In a storm some source around a limited area changes every few seconds, and the cold load of every dead segment rises continuously, so an exact key would rarely match.
- **A blackout still takes ten decisions for each fault**, and three quarters change nothing. Nearly all follow a report, which only a decision can show to be irrelevant. Its parallel CPU time did not fall.
- **A limit check still builds the tree of its whole source** from the model's buses and lines. There are only fewer of them.
- **`MeasureBackups` compares every feeder beside an outage in one turn**, after each change of the forecast. That is on the workers, but not bounded. It appeared in no profile at full size.

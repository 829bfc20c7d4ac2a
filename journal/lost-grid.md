# The leader in a lost grid

## Problem

`grid-return` [livelocked at 25,000 feeders](where-the-time-goes.md#the-return-of-a-grid), and had 109 elections at 5,000. Its targets are no election, and each block current within 20 s.
**At 5,000 feeders the first minute now has no election. At 25,000 the run ends, with 19 elections, and only 15,700 of the breakers open in time.** No run of that size was audited.

I expected one dead area of most of the utility. That happens only after an unproved election. Profiles showed the causes below.

## What changed

Some figures come from a model: `simulate`, with each turn of the leader charged its CPU time, and each parallel stage its longest share on 8 workers.
It ran on an overloaded machine, so its times are too long, by an unmeasured factor.

| change | what it gains by itself |
| --- | --- |
| The explanation of a dead segment ends at other incidents past 512 segments, as planning does. It walked the utility, and gave each row every breaker as a rejected tie. | At 300 feeders a row has only the ties of its own source, not 288. That walk was 27% of the event loops' time at 2,000 feeders, and 67% of the consoles'. |
| A round of planning takes about 8,192 segments, and ranks at most 16,384. | The largest step at 1,000 feeders plans under 10,000 segments, not 28,447. |
| Past 2,048 segments, a switch in doubt joins no two incidents. A step attempts at most 1,024 proofs of a position. | After an unproved election at 2,000 feeders, a step planned 79,015 segments in 1.2 to 7 s. It now plans about 8,200 in at most 0.9 s. Both were timed on the overloaded machine. |
| An allowance for a source wakes only the areas beside that source. | No decision elsewhere. Each write woke every dead segment. |
| The first report of a live feeder counts a fifth of its segments toward the turn's reports. | The model's longest turn at 6,000 feeders fell from 370 to 230 ms. [An earlier attempt](leader-turns.md#what-went-wrong) counted a whole substation, and gained nothing. |
| The first second of a turn draws nothing from the budget of busy notices, while the process has a quarter of a core. | Not measured apart. See below. |
| The wait for a commit takes no reports. It took all of those that a new leader had queued for later turns. | With the next row: at full size, a new leader's longest turn fell from 4.2 to 6.2 s to at most 2.7 s, and the livelock ended. |
| The judge takes 512 timers for each step of the observer, not 128 for each decision. It waits for queued reports before it examines a verdict again. | Those examinations were 27% of the loop's time at full size. The switch operations by 60 s rose from 7,068 to 15,645. |
| The dead segments are a bit set. An explanation remembers a large region, and formats no obstacle that it only tests for. | Not measured apart. A first turn with a million dead segments and no events takes 0.8 s (`BenchmarkFirstTurnInALostGrid`). |

**A wrong guess.** The model showed the wait for a commit taking every report. I took that for a defect of the model, and changed the model. The first full-size run then showed the same defect in the product.

An area with no live neighbour is still surveyed, since the survey logs conditions and origins. With closing stopped it was never searched.

## Whether a long turn should depose a leader

A successor inherits the work, and adds a first turn. So only a leader that is stuck, or starved, should give way. The budget was refunded for the estimator's counted work alone, so any other load spent it.
CPU time covers every kind of work, and it replaced that count. A leader with under a quarter of a core is replaced as before, and one in an infinite loop after about 2 s. Fencing does not depend on any of this.

The CPU time is the whole process's. So while other goroutines are busy, a blocked loop also lasts 2 s, and one that blocks for under 1 s in every turn is never replaced.
Turns over 1 s still draw on the budget, since a command expires after 2 s.

## The result on one machine

`GOMAXPROCS=5 fenmark bench grid-return --runs 1 --seed 4402 --feeders 5000 --duration 200s`, stopped at 60 s and not audited. That covers the loss, the stop of the controllers, the allowances, the resume and the first returns.
The two commits ran alternately on an idle 32-core AMD EPYC machine. The result is `da85612a` before a rebase, so it lacks the changes to the wait for a commit and to the judge, and has other changes since `4c09f4e0`.

| | `4c09f4e0` | the result |
| --- | --- | --- |
| elections | 4, 4, 7 | 0, 0, 0 |
| queries refused | 15.0, 13.0, 16.2% | 0, 0.7, 4.1% |
| longest flush of any replica, s | 1.2, 2.0, 5.7 | 0.29, 0.40, 0.61 |
| switch operations by 15 s | 3,665, 3,947, 4,757 | 4,566, 4,771, 2,175 |
| the machine's CPU time, s | 1,261, 1,212, 1,305 | 1,457, 1,466, 1,505 |

The third run of the result waited 89 s for the host's CPUs, and the others at most 34 s. Why the result uses more CPU was not traced.

## The question for separate machines

Those runs fill most of one machine. Does the leader also last at 25,000 feeders, and how long do the breakers and the return take there? That needs five replicas with
8 cores each, a client and four machines for the field, as in [the earlier runs](where-the-time-goes.md).

Each column is one run of `fenmark bench grid-return --seed 4402 --gateways 1 --tail 60s --placement hosts.json`, with a CPU profile running in each replica.
The machines were virtual, with tunnelled traffic, and the two runs had different processors. In the second, one event of the field was 0.53 s late, against a limit of 0.5 s.

| | `34c7663b` | with the last two changes, as in `a9c8f4c2` |
| --- | --- | --- |
| switch operations by 60 s, when the controllers stop; 25,000 breakers should open | 7,068 | 15,645 |
| elections | one every 5 s from 65 s on; stopped at 100 s | 19 in 660 s |
| switch operations by the end | | 43,480, and 30 of them after 600 s |
| queries refused | | 14%: 47% in the first minute, and 0 to 25% in each later one |
| time until a block is current: median, worst | | 4 s, 22 s; the next worst is 12 s |

A script computed the last two rows from the client's trace, by the benchmark's rule. **Promise 7 is broken at that size, and the others are unchecked.**

## What stands in the way

- **Logging the loss is serial.** In the first 50 s, the loop computed for 36 s: 8.3 s to derive outages, 5.5 s for Raft and for applying its own entries, 3.8 s to review feeders and 3.6 s to plan.
  It opened about 290 breakers a second. A million segment records at 1 µs would take 1 s, and the travel and the delay 6 s. Three quarters of those records are laterals, whose outage could be derived from their anchor's.
  That changes the log and every reader of it. A breaker that is still closed when its controller stops energizes its feeder at the return, whatever the allowance.
- **The 19 elections were not traced.** A new leader's longest turn still takes 1.2 to 2.7 s in half of the terms, and the logged stacks are mostly in `Resume`. But the last logged turn of each deposed leader took only 0.2 to 0.7 s.
  So its busy notices were probably late, as their goroutine shares the cores with the workers, the consoles and the collector. That was not measured.
- **The consoles survey every dead feeder at each refresh,** since ties join all of them. That may use six cores of each replica, and took 1.6 cores of the leader in the first 50 s.
- **A start can stall its first leader.** After the unproved first election, a review of a feeder's limits follows the ties in doubt of the other feeders on its source, through the whole utility. One turn took 7 s in the first run and 22 s in the second. A successor made the cluster ready in both.
- **The audit is quadratic here.** A tie whose controller stops while it is dead counts as closed, so one region is the utility, and each event evaluates it again. A search for duplicates was half of that, and is gone.
  At 1,500 feeders the audit was still stopped after 16 minutes of CPU.

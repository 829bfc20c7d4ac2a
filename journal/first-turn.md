# A new leader's first turn

## Problem

At 200,000 controllers a failover took 7 s ([the first run](where-the-time-goes.md#the-first-run)). A new leader's first turn took 0.6 to 1.7 s with no outage, and 1.6 to 3.0 s with 28,000 faults.
Busy notices covered 1 s of it, so the leader was deposed and its successor repeated the work. The group recovered only once its timeouts had doubled.

`go test ./internal/supervisor -bench FirstTurn` plays that turn with no outage. It allocated 987 MB and took 0.39 s on a loaded machine whose heap was already resident.
So most of the time on the virtual machines was presumably page faults and the collector's assists. That was inferred, and not measured apart.

## What changed

| change | what it gains by itself |
| --- | --- |
| The turn that begins a term has a further 5 µs of busy notices for each switch. | It ends the chain of elections, and shortens no turn. A leader that hangs in that turn is replaced after 6 s instead of 1 s at this size, and after 1.06 s at 12,000 switches. |
| The planner's tables have pages of 64 entries, which are dropped past 512. | 1.4 GB less on 8 cores, all of which a first turn with outages allocated. The package's tests take 19.8 to 20.4 s of CPU, against 18.8 to 20.5. |
| A term takes its largest slices from the previous term, or from one that is built at the start and never runs. | The benchmark allocates 7 MB instead of 987, and takes 0.32 s instead of 0.39. Each follower holds that gigabyte, which it would need as leader anyway. |
| Round trips around a long turn are discarded. | A busy leader no longer hands over to a follower that only seems closer. |

Two designs were rejected on paper. A draft that shares the committed state's pages would break the callers that hold a pointer to a record.
A second state that each follower keeps current would save the copy of 0.6 GB, which takes about 40 ms on 8 cores, and would apply every entry twice.

What remains is serial scans of all switches or segments, each of 15 to 40 ms, and the work for each open outage.

## The second attempt

At `0218cacd` the first close came 2.4 s after the loss of a site, against a limit of 0.3 s: 0.28 s for the election, and then turns of 0.66 and 0.46 s.
I played that turn from the state that `readbench prepare` writes, with a status for each controller, on 8 cores of a loaded machine. It has 50,000 dead segments, of which 9,600 are restricted.
Figures are the CPU time of the loop's thread, which includes its share of the workers' tasks, in five terms each.

| | creating the term | `Begin` | the first four steps |
| --- | --- | --- | --- |
| before | 77 to 101 ms | 335 to 413 ms | 152 to 199 ms, and then about 170, 160 and 130 |
| [smaller tables](replica-size.md), and the scans on workers | 43 to 51 ms | 209 to 260 ms, and 416 in the first | 135 to 205 ms, and then about 160 |
| and old outages later | 44 to 58 ms | 211 to 237 ms | 77 to 100 ms, and then about 110, 40 and 15 |

The first two rows also log a step of the wall clock, by a mistake of the harness. It took 30 to 50 ms of `Begin`, and part of the first step. Other changes to planning came between the last two.

| change | what it gains by itself |
| --- | --- |
| Six serial scans of all switches or segments run on workers, or over the controllers, or over one switch of each timing. | Each took 10 to 40 ms. |
| The judge's walks for unproved supplies run on workers. | They took 60 ms serially, and merging their results takes 15. |
| With over 8,192 dead segments, an outage with no plan waits for a twentieth of its age, up to 5 s, unless an event wakes it. A lost source's does not. | The third row. The cost is that delay, for an outage that the previous leader had left unplanned. |
| A follower resends 512 unlogged statuses in 50 ms, not all at once. A new leader encodes its own on the workers. | Not timed. In a lost grid, both were in the stacks of turns over 0.4 s, and each follower sent every peer most of the fleet's statuses. |
| The draft's indexes are copied, and the unfinished statuses selected, on the workers. | They took about 19 ms, and 20 to 40 ms. |

`GOMAXPROCS=8 go test ./internal/supervisor -run NONE -bench FirstTurn -benchtime 5x` ran alternately on an idle 32-core machine. Its host was noisy: the last two runs of the result waited 18 and 12 s for CPUs, in a command that also ran another benchmark.
The result includes the other changes of that day.

| ms | `8cbb2449` | `dae89d56` |
| --- | --- | --- |
| no outage | 201, 220, 308 | 111, 178, 140 |
| a lost grid | 890, 355, 603 | 232, 234, 353 |

At full size, with a backlog of reports in a lost grid, one first turn still took 3.4 s at `dc681f36`, on machines that lost 10 to 60% of their CPU time.

**What stands in the way.** The judge examines every restricted segment before the first event is logged, since only that finds the switches that each verdict rests on. That is over half of the CPU time of `Begin` here, and grows with the storm.
To defer it needs either those inputs in the log, or a proof of which switches an examination can read. A missed input would leave a verdict that a late report should have raised, so I did not guess one.

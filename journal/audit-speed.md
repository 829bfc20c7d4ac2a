# Auditing large feeders and blackouts

The audit of six faults on a feeder pair of 530 switches took 82 s. Each evaluation solved a load flow for every prefix of every path,
gave up after 5,000, and counted what it had not reached as blocked. That shortened 155 of 1,296 samples.

| change | what it gains by itself |
| --- | --- |
| Descend only toward segments that have no path yet, solve at the end of a descent, and bisect (8725ddd). The three were measured together. | 82 s to 2.5 s, with no search abandoned |
| Subscribe by segment instead of by feeder, and list the switches in doubt by source (ea48eb8) | 3.1 s to 2.4 s for 2,400 faults in 20 s on 12,000 switches, with the same samples |
| Solve a path's own feeder first, and check it again only when load changes in the direction that matters (f813427) | 2.2 s to 1.8 s on that trace |
| Bisect in the search for a safe sequence too (e5ae71b) | 38 s to 31 s on the interrupted blackout below |
| Six concurrent replays, and no history for a fault that a witness contradicts (5173a5d), measured together | 31 s to 18 s there, with the same samples; 71 s to 25 s on the lagging one |

I first took copies of a small blackout for the real one, and thought the work done at 20.6 s. Real ones have larger dead regions, and
when restoration lags, most outages need the second replay.

The figures below are single runs that include reading the files, on a shared 32-core machine under full load.

| trace | time |
| --- | --- |
| 530 switches, one fault; six faults | 0.6 s; 1.8 s |
| 120,000 switches, 24,000 faults in 20 s, simulated and interrupted at 25 s | 18 s (46 s of CPU) |
| The same storm on real processes, with restoration lagging (p99 43 s); two runs | 25 s each (100 and 93 s of CPU), 2.4 GiB |
| 1,000,000 switches, 2,000 faults, on real processes | 20 s, 2.7 GiB |
| 1,008,000 switches, 30,240 faults in 2 min, made of 84 copies of a simulated storm, at ea48eb8 | 77 s, 3.1 GiB |

## The full hurricane

The audit of `hurricane-full` was stopped at 44 GB. Its 12 to 18 replays each held 0.5 GB of state and 0.4 GB of conditions, mostly for fuses, and the collector doubled that.
The switches with no controller now share one record, and a large audit collects at 30% growth. With both, a merge and its audit took 392 s, 1,142 s of CPU and 23 GB on a loaded machine.
The trace's 1.4 million queries are decoded on every core. Load flows take most of what remains, and three quarters of a load flow is the walk of the model.

## The lost grid

The audit of `grid-return` took 39 s of CPU at 100 feeders and 356 s at 400, and was stopped at 1,500. Counting evaluations by the size of their region showed five causes:

1. Switches in doubt join the dead utility into one group, and each event beside it evaluated all of it.
2. A source beside that group counts as supplying it, so each load flow carried the utility.
3. Each source has an allowance, and its sending and its answer each evaluated every dead segment.
4. The informed replay has no stop of closing, so each lost source made it search one growing region.
5. Even small regions repeated the same load flows, at every close and every second, three times with the lookaheads.

I first wanted to remove all five with identical reports. That fails for the first four. Cold load grows with no event, so a needless evaluation can find a segment
blocked before the next recheck does. The order of the notifications also picks the start of a search, and so the path that is named. Keeping both keeps the quadratic schedule.
So the cache and the indexes apply to every trace, and the rest only to a widespread loss (`widespread.go`): over 100 sources and over a quarter of all, or about 600 feeders.
Below that the reports are as before, and the cost still grows faster than the network.

| change | what it gains by itself | what it costs |
| --- | --- | --- |
| Index allowances by source, and cache each path's results between changes of its source. Measured together. | 39 s to 18 s of CPU at 100 feeders; 73 s to 41 s for `hurricane-full` at 2,000 | An invalidation rule. Every story of the package is audited with and without the cache. |
| In a widespread loss: read a group only until it has an obstacle, attach load only until it rejects the path, notify an allowance's own source, and search nothing while no source is live | 1,600 feeders finish, in 154 s of CPU. Forced on at 400 feeders, with the later changes: 190 s to 30 s. | A second schedule of evaluations |
| No maps for recloses and connected load | 154 s to 100 s at 1,600 feeders | |
| Four shards for a widespread loss, started concurrently and freed before their second replay | Six shards held 17.5 GB at 25,600 feeders before any second replay. The gain was not measured on that trace. | |
| Check a descent every 16 groups, and pause the informed replay for 1 s after a region of 2,000 groups | The full trace from real processes finishes. Its losses took 9 s, where a simulation's take microseconds, and I had missed that. | Avoidable minutes are sampled each second while such a region lasts. |
| Check an open against only the recent sequences | That loop was 326 of the first 982 s of CPU for the full hurricane. | |
| Not kept: check the whole source's allowance before the feeder's load flow | 115 s to 100 s at 1,600 feeders | One more branch on the kind of run |

These are single runs, with the reading of the files, on a shared 32-core machine with a load average of 20 to 160. Wall times there say little.
The simulated traces are those of `fenmark bench WORKLOAD --mode simulate --feeders N`, but with 10 queries a second. The seed is N for `grid-return`, and otherwise 7.

| trace | CPU before (8cbb2449) | CPU after | for one feeder | memory | report |
| --- | --- | --- | --- | --- | --- |
| `grid-return`, 100 feeders | 39 s | 15 s | 150 ms | 0.2 GB | identical |
| 400 | 356 s | 190 s | 475 ms | 0.6 GB | identical |
| 1,600 | not tried | 107 s | 67 ms | 1.5 GB | |
| 6,400: four unconnected copies of that | not tried | 416 s | 65 ms | 6.4 GB | |
| 25,000 on real processes, of whose breakers about 4,000 opened | not tried | 649 s (176 s of wall time) | 26 ms | 15 GB | 698 of `ratings`, and delays |
| `hurricane-full`, 2,000 feeders | 73 s | 36 s | 18 ms | 0.9 GB | identical |
| `blackout`, 3,000 feeders | 13 s | 13 s | 4 ms | 0.9 GB | identical |

A full-size run in which every breaker opens should take about 1,600 s of CPU, by the rows for 1,600 and 6,400. That has not been measured.

The auditor of 8cbb2449 and this one gave the same summaries and samples in about 5,500 audits: the package's tests, the stories, the regression cases, fuzz cases and the 11 planted bugs.
Most of those preceded the last two changes. Each was also audited as a widespread loss, with the same restoration times and the same number of violations. So was the lost grid of 400 feeders. Its 15,617 samples were equal,
and 354 of its 4,851 blocked segments had another reason.

Still open:

- A large dead region of operable switches beside live ones, with closing allowed, is searched whole at each event. A partial loss of the grid whose controllers keep running would make one.
- Load flows take most of the time. Any close on a source discards all its cached paths, although most fail on their own feeder.
- The audit of the full hurricane was stopped in its second replay, after 232 s and 919 s of CPU on that machine, so its whole time is not measured.
  That replay is its longest part. Half of that is the load flows of retests after a transfer, which are not cached.

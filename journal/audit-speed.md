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

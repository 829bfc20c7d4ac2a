# Measuring the release

The manual's figures came from six commits, and most from the release before last. Those of the storms, the leader and the reads were measured again or removed, but for the full fleet, which needs ten machines.

## Method

Timing ran on an idle 32-core virtual machine. A storm on real processes with 12,000 controllers takes 1.2 to 2.7 cores in all, so up to six ran side by side, each pinned to cores of its own.
Each was one `fenmark bench --runs 1`, and their `samples.json` were pooled as `bench` does. A run could last 15 minutes there. So `hurricane-peak`, which lasts 24, ran on a shared machine.

## The estimator's switch-over, on the same storms

Each cell is 12 simulated storms from seed 520001, with that commit's own binaries and auditor: pooled p50 / p99, and the mean unrestored kW.

| workload | `6ad9d68` | `bf84d1c9` | `4c09f4e0` | `a1110f01` |
| --- | --- | --- | --- | --- |
| `leader-kill` | 0.83 / 2.17; 34,120 | 0.83 / 2.24; 34,332 | 0.85 / 2.20; 34,255 | 0.85 / 2.24; 34,263 |
| `sparse` | 0.89 / 3.77; 72,660 | 0.89 / 4.22; 73,152 | 0.89 / 3.94; 73,016 | 0.89 / 3.94; 72,526 |
| `no-line-tests` | | 0.86 / 3.91; 34,339 | 0.85 / 3.03; 34,428 | 0.85 / 3.54; 34,130 |
| `protective-line-tests` | | 0.85 / 3.59; 34,381 | 0.84 / 3.50; 34,440 | 0.85 / 3.30; 34,411 |
| `collector-19` | 1.27 / 5.38; 34,157 | | 2.08 / 6.86; 34,123 | 2.09 / 6.58; 34,315 |

The goal against `bf84d1c9` was unrestored load within 1% and no worse a p99, which holds. Against `6ad9d68` it was no worse a result. [`collector-19` misses that](compact-reports.md#the-count-rule-needs-the-deferred-reports).
The other two are 3 and 5% worse in p99. That is less than the last two columns differ in `no-line-tests`, so it may be noise.

## Against the third baseline

The same simulated storms from seed 530001, at full size, each commit with its own auditor. Virtual time does not depend on the machine, so each ran once.
`611f79e5` finished only 7 of the 12 hurricanes in 13 minutes, so that row leans toward the cheaper storms.

| workload | commit | p50 / p90 / p99 | stranded kW | violations, in runs | wall time of a run, s |
| --- | --- | --- | --- | --- | --- |
| `hurricane`, those 7 | `611f79e5` | 32.3 / 56.9 / 3,202 | 3,756 | 147 in 7 | 568 to 777 |
| | `a1110f01` | 26.9 / 42.6 / 2,818 | 3,191 | 12 in 2 | 354 to 486, for all 12 |
| `derecho`, 12 | `611f79e5` | 32.0 / 56.7 / 2,386 | 7,320 | 241 in 11 | 223 to 423 |
| | `a1110f01` | 25.0 / 47.6 / 1,845 | 5,648 | 46 in 4 | 156 to 225 |
| `grid-loss`, 12 | `611f79e5` | 8.1 / 20.4 / 44.1 | 0 | 3 in 3 | 133 to 190 |
| | `a1110f01` | 8.6 / 20.7 / 41.7 | 0 | 1 in 1 | 103 to 138 |

In the two valid real runs of `hurricane-peak`, the first close followed the leader's kill by 1.9 and 55.9 s. The second looked like a stall, and was none: the first sampled loss of supply near
the kill came 25 s after it, and was restored in 31 s. So that workload's kill says little about a failover.

## The cost of unproved open marks and the new holds

`fenmark bench hurricane --mode simulate --runs 12 --seed 530001`, each commit with its own auditor, once. The later commit includes every fix between the two, so no single change is measured.

| commit | p50 / p90 / p99 | worst p99 of a run | avoidable minutes | needless operations | runs with a violation |
| --- | --- | --- | --- | --- | --- |
| `a1110f01` | 27.8 / 43.4 / 2,818 | 6,619 | 1.4% | 0.05 | 3 |
| `1edb7cdc` | 28.0 / 44.3 / 3,480 | 6,093 | 1.3% | 0.06 | 4 |

Segments that never return set the p99, and its rise is not traced. Seeds 530001 and 530008 miss the time limit, and 530002 and 530006 show a plan as applied late. None breaks safety.
`ice-days` and the number of operators' writes were not measured.

## Real storms at `806c5750`

Six runs each from seed 510001, with no violation, had a p50 / p99 of 0.87 / 2.54 s in `leader-kill`, 0.92 / 4.02 s in `sparse` and 0.25 / 0.65 s in `fibre`. One `leader-kill` had its first close after 0.93 s, and the others within 0.33 s.

## Why `fibre` misses 0.35 s

In six simulated storms from seed 510001, 637 of 17,623 samples took longer, where the target allows 176. So no one change would meet it.

| cause | samples | over 0.35 s |
| --- | --- | --- |
| A silent controller, for which the leader waits 400 ms | 2,493 | 250 |
| A hidden fault | 368 | 167 |
| A blocked spell | 411 | 78 |
| Extra closes in series | 252 | 62 |
| The failover | 365 | 45 |
| A refused close, or none of these | 13,734 | 35 |

## The figures that left the manual

These sections are as the manual had them at `4c09f4e0`. Unless stated, a row is `fenmark bench WORKLOAD --runs 6 --seed 310001` on real processes, each run on its own 8-core AMD EPYC virtual machine.
`leader-kill` was measured at `4930b6d`, and the other rows with no commit during the development of `6ad9d68`. A figure in bold missed its target.

### Storms

| workload | p50 | p99 | p99.9 | target for p99 |
| --- | --- | --- | --- | --- |
| `leader-kill`, 12 runs | 0.85 | **2.30** | 3.7 | 2 |
| `min-passage` | 0.82 | **2.58** | 3.6 | 2.5 |
| `burst` | 0.85 | **2.51** | 4.2 | 2.5 |
| `sparse` | 0.91 | **3.60** | 6.7 | 2.5 |
| `collector-64` | 0.95 | **3.10** | 4.9 | 3 |
| `collector-19` | 1.29 | 6.06 | 10.2 | 8 |
| `crowded-collector` | 0.89 | 2.47 | 4.0 | |
| `slow-mesh` | 1.69 | **5.19** | 8.1 | 5 |
| `protective-line-tests` | 0.87 | **3.84** | 14.8 | 3 |
| `no-line-tests` | 0.88 | 3.64 | 17.9 | |
| `slow-switches` | 4.87 | **21.4** | 35.4 | 18 |

No run had a violation, but one `slow-switches` run ended with 5,917 kW stranded. In simulation, one of 24 `collector-19` storms showed a plan as applied late,
and two of 48 `no-line-tests` storms stranded load. `leader-kill` takes 5.8 operations for each fault, and its first close follows the kill within 0.32 s.
With line tests only at breakers and reclosers, a storm energizes 15 hidden faults, against a target of 8.

Commit `3bd39cb` has the later fixes. It and `6ad9d68` ran `fenmark bench leader-kill --runs 1 --faults 200 --duration 1m` alternately, with seeds 7100 to 7102, on one
32-core AMD EPYC machine. Neither had a violation, or stranded or undecidable load. Unrestored load was equal in two runs, and rose from 12,080 to 13,930 kW in the third.

| commit | p50 | p99 of each run | leader, cores | leader, MiB |
| --- | --- | --- | --- | --- |
| `6ad9d68` | 0.82 to 0.85 | 1.75, 2.63, 3.41 | 0.29 to 0.33 | 160 to 183 |
| `3bd39cb` | 0.82 to 0.85 | 2.04, 2.58, 4.26 | 0.35 to 0.39 | 229 to 283 |

Hidden faults set the p99. Finding one takes a failed line test, more opens and a second close, which ends at about 1.75 s, and each further close in series adds 0.42 s.

`six-faults` on imported networks with all line tests mostly misses its target of 3 s. In four runs each, on one shared 32-core machine, p99 was 3.2 on Oberrhein, 3.8 on CIGRE MV, 2.9 on the 533-bus system,
9.6 on the 33-bus system, and 10.2 on two feeders of 250 buses. An audit took at most 0.7 s. Under `queries`, p99 was 2.26, and a query's p99 was 32 to 68 ms in three runs, against a target of 20 ms.

### An ordinary fleet

These are `fenmark bench WORKLOAD --mode simulate --feeders N` at commit `2e8fc049`, on one 32-core AMD EPYC machine. They are **reduced storms**: the workloads have 200, 200 and 1,500 feeders.
`restore_s` counts from the first trip. Stranded load is the mean of a run.

| workload | feeders | runs, first seed | `restore_s` p50 | p90 | p99 | floor p50, p99 | avoidable minutes | needless operations | stranded kW (undecidable) | runs with a violation |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `hurricane` | 30 | 42, 91001 | **26.8** | 42.7 | **3,056** | 19.4, 35.3 | 1.3% | 0.05 | **386** (324) | **4** |
| `derecho` | 50 | 30, 92001 | **27.0** | 55.5 | **1,776** | 16.7, 40.6 | 2.3% | 0.10 | **1,455** (1,257) | **6** |
| `hurricane-peak` | 120 | 18, 93001 | **26.1** | 43.6 | **781** | 17.7, 44.0 | 2.2% | 0.08 | **2,530** (1,991) | **6** |
| target | | | 25 | | 45 | | 3% | 0.2 | 0 | 0 |

Healthy load that is never restored sets the p99. About 5% of the samples cannot be proved safe to supply, mostly behind a recloser whose line test has failed. Those that are restored have a p99 of 51 to 62 s.
One run broke promise 1 by a defect that is now fixed. The other violations are missed time limits, and three plans that showed as applied late.
`ice-days` has run to its end only with `--duration 4h`. Six such runs ended with every switch normal and no restriction.

### Partial failures

No run had a violation or stranded load.

| workload | p99 | first close after the failure, or the restart |
| --- | --- | --- |
| `peak`, with no failure | 2.23 | |
| `field-down`, `-in`, `-out`, `-lossy` | 2.43, 2.25, 2.47, 2.45 | at most 1.3 |
| `sync-200`, `sync-500` | 3.63, 6.34 | |
| `distant-replicas` | 2.55 | |
| `power-all` | 3.52 | 1.1 to 1.4 |
| `power-majority` | 7.93 | 4.1 to **5.4** (target 5) |

### Scale

Each replica has its own 8-core machine, and the field runs on others ([running.md](../docs/running.md#several-machines)). The first two rows have no faults. They
were measured shortly before the other figures; [the journal](million-controllers.md) has the commands.

| controllers | leader, cores | all replicas, cores | leader's time for a heartbeat | resident size |
| --- | --- | --- | --- | --- |
| 12,000 | 0.3 | 0.7 | 83 µs | 120 MiB |
| 120,000 | 0.4 to 0.6 | 1.1 | 12 µs | 750 MiB |
| 1,000,000 in a storm, five replicas | 2.5 | 6.2 | 7.6 µs | up to 7.5 GiB |

The roofline is about 1.5 µs for a status. At a million, authenticating, recording and answering one takes 3.7 µs. Smaller utilities mostly pay for waking threads.

| storm, with the leader killed | p50 | p99 of each run | target |
| --- | --- | --- | --- |
| `large`: 120,000 controllers, 4,000 faults in 10 min, on one 32-core machine | 0.79 | **2.17** | 2 |
| 1,000,000 controllers, 30,000 faults in 10 min | 0.88 | **3.18, 3.24** | 2.8 |

None had a violation or stranded load. At a million, the first close followed the kill after 0.9 and 1.1 s, and an empty replica caught up within a minute.

At a million, long turns of the event loop caused three to five needless elections in each storm, which is a defect.

`simulate` plays the 90-minute storm in 150 to 200 s, and `audit` checks the blackout in 13 s.

### The leader

Commit `38e36748` and the later one ran alternately, three times each, on one 32-core AMD EPYC machine that also ran the
field. [The journal](leader-turns.md) has the profile and the roofline.

`fenmark bench blackout --runs 1 --seed 1 --tail 15s` ends before the leader has caught up, so its p99 is a lower bound.
The targets are a p99 of 8 s, promise 7, and no turn above 50 ms.

| | `38e36748` | `bd186e87` |
| --- | --- | --- |
| `restore_s` p99 of the first phase | not recorded | **23.6, 24.7, 23.6** |
| Load still stranded at 35 s, GW | 9.5, 8.2, 7.3 | **4.8, 5.3, 4.3** |
| Elections; the leader's kill causes one | 3, 2, 4 | 1, 1, 1 |
| Line tests of a located fault (promise 1) | 1, 1, 1 | 0, 0, 0 |
| All violations | 1,895, 471, 501 | **75, 541, 112** |
| Queries refused in the worst phase | not recorded | **40%, 44%, 42%** |
| Longest flush of any replica, s | 1.5, 1.5, 1.2 | **0.7, 1.1, 1.5** |
| Leader, MiB | 2,631, 2,475, 2,561 | 2,284, 2,290, 2,231 |

On 12 feeders of 1,000 switches with 100 ties each, and 10 faults in a scenario of 32 s, `fenmark run` at `38e36748` gave
no result within 95 s. These three runs are of the code shortly before `bd186e87`. The host was overloaded in the third.

| | each run | target |
| --- | --- | --- |
| `restore_s` p50 | 1.6, 1.6, 2.0 | |
| `restore_s` p99 | **4.2, 7.8, 12.2** | 1.5 |
| Elections after the first | 0, **2, 2 or more** | 0 |
| Queries refused | 3%, **33%, 42%** | 5% |
| Longest flush, s | **0.4, 1.9, 6.4** | 0.05 |
| `fenmark audit`, s | **unfinished**, 2.8, **unfinished** | 5 |

The next table is the CPU time of the leader's turns in the simulator, in seconds, on a loaded machine of that kind.

| | `38e36748` | `6cc7af4b` |
| --- | --- | --- |
| `hurricane`, 40 feeders, seed 2, the first 1,000 s | 49.0, 43.7, 48.5 | 5.1, 5.2, 5.2 |
| `ice-days`, 12 feeders, `--duration 3h`, the first 9,000 s | 13.7, 12.8, 14.7 | 9.0, 8.2, 8.6 |
| 100 faults in 2 minutes on 100 feeders | 4.6, 5.2, 5.4 | 4.5, 4.1, 4.2 |
| The same with 30 fuses for each feeder | 7.8, 7.8, 8.6 | 5.7, 5.5, 5.5 |

So those fuses add **27 to 33%**, against a target of 20%.

### Reads

```sh
go build -o bin/ ./cmd/fenmark-replica ./tools/readbench
bin/readbench prepare /tmp/storm
bin/readbench -duration 12s measure /tmp/storm "$PWD/bin/fenmark-replica"
```

That starts three replicas of 8 cores each, with 200,000 controllers, 750,000 fuses and 25,000 open outages, and reads from 200 consoles and at 1,000 queries a second.
No controller runs, so the leader keeps reviewing their outages, and its loop is 98% busy. These are three runs on one 32-core AMD EPYC machine. No read failed, and no leader was replaced.

| | each run | target |
| --- | --- | --- |
| From the start of all replicas until all serve | 14.3, 14.5, 14.8 s | 15 s |
| From a follower's start on an empty disk until it serves | 12.4, 12.3, 12.9 s | 15 s |
| The first overview | 0.96, 1.08, 0.65 s | 2 s |
| A query's p99; its median is 0.09 s | **0.44, 0.22, 0.22 s** | 0.02 s |
| The slowest page of outages | 0.39, 0.34, 0.39 s | 0.5 s |
| The slowest overview, with 200 alarms; the median is 0.3 s | **1.05, 0.64, 0.71 s** | 0.5 s |
| The slowest page of repairs; all were [provisional](../docs/api.md#pages) | **1.10, 0.77, 0.75 s** | 0.5 s |
| A feeder's view, median | 2.6, 2.7, 2.4 s | |
| Resident size of the leader; a follower has 5.7 GiB | **8.8, 9.0, 8.3 GiB** | 6 GiB |

Each read waits for a proof of its view, which takes two or three of the leader's turns, and over 200 of those in 12 s lasted over 26 ms.

In a run of 45 s on another such machine, the start took **23.7 s**, and Chromium drew the console in 1.1 s, and at worst 1.7 s.
Of its 135 pages of repairs, **130 were provisional**, so a request for the whole ranking would mostly have been refused.

`readbench flood` sends the largest requests from many viewers. In one run of 200 viewers, with 12,000 controllers, 1,500 faults and replicas limited to 2 GiB of data,
the leader peaked at 915 MiB resident. No replica exited, no leader was replaced, and every promise was kept. That run had no tags.

### A lost backhaul

Of the load that a substation would otherwise have again after 30 s, 99.4% had it in 24 simulated storms from seed 55100, and over 97% in six real ones. The worst of those simulated storms had 91%, and one with seed 88101 had 72%.

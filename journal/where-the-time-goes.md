# Where the time goes at full size

## The question for separate machines

Does `hurricane-full` run at 200,000 controllers when each of five replicas has 8 cores of its own, and where does the leader's time go in each phase?
One machine cannot answer that. With no fault, one replica of that fleet holds 6.2 GB and the field about 15 GB, and the only machine at hand was shared, at load averages far above its 32 cores.
The smallest set that can is ten machines of 8 cores: five replicas, a client, and four for the field.

The same machines then answer it for `grid-return`: can the leader open 25,000 breakers, and take in 200,000 restarting controllers, with no election?

## The first run

`fenmark bench hurricane-full --seed 4401 --gateways 1 --placement hosts.json`, at `8c43a642` with the fix of `e8e4497e`. It has 200,000 controllers, 25,000 faults built up and 16,223 more in ten minutes.
The ten machines were 8-core AMD EPYC virtual machines with 32 GiB, whose traffic is tunnelled, with a round trip of 2 ms. The field's machines lost up to 44% of a phase's CPU time to other tenants, and the replicas' up to 8% during the storm.
No event was more than 0.15 s late, so the run is valid. **It ran to its end with no violation of safety, and missed every target but that for the leader's cores.** It is one run.

### Beside the limit

The storm plays in real time, so the job's duration says nothing. These are the times that the product controls.

| | measured | limit | how the limit was counted |
| --- | --- | --- | --- |
| start to ready | 118 s | about 15 s | 3 s to touch 4.5 GB and parse 573 MB on 8 cores, an election, and 11 s for 120 grants through one collector of 19.2 kbit/s. An estimate. |
| `restore_s` p50 / p90 / p99 | 31.2 / 55.9 / 769 s | 24.4 / 31.1 / 37.5 s | The benchmark's floor: reclosing, travel and median radio delays, with every fault known. |
| the same, restored segments only | 31.0 / 42.7 / 60.1 s | | |
| the leader's loop at the peak | 1.00 s a second | about 0.25 s | 67,000 statuses at 1.5 µs, and 28 faults at the 5 ms that one took in the blackout. |
| first close after the site's loss | 7.05 s | 0.3 s | An election timeout of 0.2 s, three round trips of 12 ms, and the radio. |
| a query's p50 / p99 at the peak | 72 / 588 ms | 14 to 26 ms | The client's round trip, and one or two between sites for the proof of the view. So 20 ms is out of reach for a follower at another site. |
| the leader's memory | 10.4 GiB | 4.5 GiB | Its live heap with no outage. |
| audit | 392 s, 23 GB | about 150 s | Its 1,142 s of CPU on 8 cores. It ran on an overloaded machine, with `GOGC=30`. |

### By phase

| phase | half | 90% | the last | why the last was last |
| --- | --- | --- | --- | --- |
| start: replicas that answer | 26 s | 82 s | 82 s | A slower machine, which spent 22% of its time in the kernel and lost 24% to other tenants. |
| start: controllers with a grant | 76 s | 90 s | 116 s | Until 70 s, 10 leaders in a row were deposed in turns of 4 to 5 s. The last tenth is behind narrowband collectors. |
| build-up: plans applied, of 6,177 | 373 s | 445 s | 599 s | The faults come at up to 180 a second until 420 s, and a restoration takes 30 s. |
| peak: restorations, from the trip | 31 s | 56 s | 827 s | The slowest 105 were never restored. 59 lie beside a hidden fault that failed a line test. |
| failover: from the loss | no leader that lasts | | 7.05 s | Each new leader's first turn took 1.6 to 3.0 s, and three were deposed in it. |
| audit | | | 392 s | Its six shards were not timed apart. |

The first close follows one leader, and the audit runs on one machine, so neither has a half or a 90%.

### Computing, sending, disk and waiting

The shares are of the leader's event loop, from its own counters. The log is written beside the loop.

| | build-up, to 420 s | rest, to 600 s | peak, to the loss at 852 s | peak, from 862 to 1,200 s | quiet, to 1,440 s |
| --- | --- | --- | --- | --- | --- |
| computing: decisions, and reads in `Flush` | 60% | 88% | 87% | 86% | 87% |
| computing: statuses, peers and requests | 12% | 3% | 3% | 3% | 4% |
| sending | 2% | 0.5% | 0.5% | 0.5% | 0.5% |
| waiting for a commit | 4% | 8% | 10% | 10% | 9% |
| waiting for input | 22% | 0.1% | 0.1% | 0.8% | 0.1% |
| writing the log | 7% | 3% | 4% | 4% | 4% |
| the leader's cores, of 8 | 2.8 | 2.1 | 2.0 | 2.1 | 1.9 |
| a follower's loop, idle | 83% | 90% | 90% | 89% | 92% |
| queries, p50 / p99 in ms | 57 / 331 | 84 / 402 | 72 / 587 | 63 / 573 | 56 / 418 |
| queries refused | 10% | 8% | 2% | 28% | 20% |
| needless elections | 4 | 0 | 0 | 7 | 0 |

The dead replica accounts for 20 points of the later refusals. From 280 s on the leader answered no request for its counters, so the loop's shares of that time are in the second column.
No replica's machine sent over 45 Mbit/s in a phase, or waited 1% of the time for its disk. The field's machines were 15 to 27% busy.

**One thread is busy, and everything else waits for it.** It stays busy after the last fault, so the work is mostly reviews of old outages. A median restoration has 18.4 s of reclosing, reports and timeouts,
12.4 s of travel, 0.22 s of downlink and only 0.19 s in the leader. So the busy loop costs reads and failovers, and hardly any restoration time.

Of 10,509 samples, 853 were still out after 180 s with a path, and none that was restored took over 112 s. Of the 629 MW stranded, 446 MW is undecidable. Avoidable customer-minutes were 5.4%.
The 1,670 violations are time limits, and 67 plans that showed as applied late.

### The hard cases that it found

| finding | measurement |
| --- | --- |
| Five running replicas elected no leader, for good. | [The first attempt](bugs/no-leader-after-first-start.md). |
| The cluster never became ready. | 20 to 40 slow links had always exceeded the allowed silence. I first blamed the fast links, and a second start disproved that. |
| After an unproved election, each feeder's review walked the whole utility. | Turns of 4 to 9 s, and 11 and 13 elections in two starts. |
| A new leader was deposed during its first turn. | It allocated 1 GB of tables, and 1.4 GB more for the planners. |
| A busy leader seemed distant from the majority, and handed over. | Twice. Its stamps leave at the end of a turn. |
| Two turns of 1.0 and 2.0 s deposed a leader. | No profile covered them. |
| A follower that started late called up to 24,000 controllers silent. | It had not measured the narrowband collectors, so it expected heartbeats too often. That takes 11 probes, at one in 30 s. It now uses the first. |
| Reads starved. | The loop took 8 a turn. The leader answered no status for minutes, `outages` and `repairs` timed out, and every console went at least 847 s without a refresh. |
| Each console's stream spun on a survey that was older than its refresh interval. | 1.2 cores on every replica. |
| A limit check was mostly cache misses. | 22% of the loop. It takes 45 µs warm and 280 µs cold. |
| The auditor passed 44 GB. | It was stopped. Each of up to 18 replays has tables for the whole utility. |

## The question for the second run

What did the changes that followed gain at full size, on the same storm? And does `grid-return`, which livelocked, now run? Each again needs five replicas with their own cores, so they run side by side on 19 machines.

## The second run, beside the first

The same storm and placement at `0218cacd`, on other machines of the same kind. The replicas' machines lost up to 20% of a phase to other tenants. It is again one run.
**It broke safety twice**, and missed every target. Two things differ from a clean run:

- The first attempt was abandoned, since its first leader hung and the cluster did not become ready. For the second, the replicas were kept apart until all had loaded. Their election was still unproved, and the first leader hung again.
- That replica stayed hung until it was killed at 105 s, and it rejoined at 170 s. The audit was told of the kill. The hang was a walk of the whole utility for each silent tie, which `e5a02d4f` ends. **That fix has not run at full size.**

| | first run | second run | limit |
| --- | --- | --- | --- |
| start to ready | 118 s | 81 s | about 15 s |
| replicas that answer: half / 90% / last | 26 / 82 / 82 s | 21 / 22 / 22 s | |
| controllers with a grant: half / 90% / last | 76 / 90 / 116 s | 34 / 51 / 80 s | |
| build-up's plans applied: half / 90% / last | 373 / 445 / 599 s | 367 / 455 / 544 s | |
| `restore_s` p50 / p90 / p99 / last | 31.2 / 55.9 / 769 / 827 s | 21.1 / 44.6 / 721 / 827 s | 11.6 / 28.0 / 33.9 s, by the second run's floor, which now allows isolation within a dead time |
| the same, restored segments only | 31.0 / 42.7 / 60.1 / 112 s | 21.0 / 36.1 / 55.5 / 101 s | |
| samples still out after 180 s; avoidable customer-minutes | 853; 5.4% | 671; 4.3% | |
| first close after the site's loss | 7.05 s, with one replica lost | 2.39 s, with two | 0.3 s |
| elections, of which one is needed | 15 | 3 | 1 |
| the leader's longest turn | 3,041 ms | 789 ms | |
| a query's p50 / p99 at the peak, before the loss | 72 / 588 ms | 66 / 448 ms | 14 to 26 ms |
| a console's longest gap: median / worst | 1,183 / 1,249 s | 35 / 70 s | |
| the leader's mean cores; memory | 2.2; 10.4 GiB | 3.6; 8.3 GiB | 4.5 GiB |
| violations: safety; plans late; time limits | 0; 67; 1,603 | **2**; 19; 607 | |
| merge and audit | 392 s on a loaded machine | 218 s on 8 idle cores, with 1,012 s of CPU | 127 s |

The benchmark gives 909 ms as the longest turn. That was the hung replica's replay after its restart, which its log's last change of leader attributes to a leader.

| the leader's loop, in % | to 420 s | to 600 s | to 852 s | 862 to 1,200 s | to 1,440 s |
| --- | --- | --- | --- | --- | --- |
| computing | 81 | 87 | 89 | 92 | 89 |
| sending | 0.9 | 0.8 | 0.8 | 0.5 | 0.7 |
| waiting for a commit | 5 | 6 | 7 | 7 | 5 |
| waiting for input | 14 | 7 | 3 | 0.4 | 4 |
| writing the log, beside it | 8 | 4 | 5 | 5 | 3 |

**The two violations.** In each, a grant began to open a `start` switch of 8 to 10 s about 1.6 s before the tripped recloser's last shot. `f1486-s3` carried fault current in travel at 409 s, and `f23583-s1` ended live at 1,083 s.
The first suspect was the lockout of a recloser that the leader had opened in that dead time, and that was wrong. In each case a missed indicator hid a fault, and a backup that picked it up locked out 0.3 or 0.5 s before the grant's open.
That is [a defect](bugs/backup-lockout-starts-grant-open.md) which `6d8ea179` fixed after this run. Each case, cut down to three feeders, fails under 12 of 12 seeds at `0218cacd`, and under none at `ad86bd73`.

**Why the last were last.** The slowest 106 restorations never happened, and 87 lie beside a hidden fault. Of 489 MW stranded, 415 MW is undecidable. At the start, the last tenth of the grants took 30 s, as in the first run, where narrowband collectors held them up.
The two needless elections came at 674 and 677 s, in a series of turns of 0.4 to 0.8 s. The one stack from the deposed leader is in the choice of a route for a lost backhaul. After the site's loss the new leader was elected in 0.28 s, and its first turns took 0.66 and 0.46 s.

### What stands in the way

- **The loop is still 96 to 100% busy at the peak.** A profile at 650 s has 26% of its CPU in the restorer's areas, 17% in observing, 15% in the contact's `Flush` and 10% in reads. A query waits for about two turns, so only shorter turns help it.
- **The consoles now get answers, and that costs cores.** The ranking of repairs took 0.7 cores on the leader. After the site's loss, `outages` did not list everything within 30 s, and `repairs` timed out.
- **Memory** is a live heap of 5.1 GiB and the collector's 40%. Three copies of the state have a full record for each fuse and lateral, and the link tables have one for each switch with no controller.
- **The tail is missing evidence, not speed.** No processor would shorten it.
- **The comparison with `simulate` was not made.** With three replicas and 20 queries a second, it had reached 601 of 1,440 s after an hour of CPU, at 20 GB.

## The return of a grid

**`grid-return` does not run at full size, nor without elections at a fifth of it.** No smaller size was tried on real processes. Each row is one run of seed 4402, on machines as above.

| feeders | commit | result |
| --- | --- | --- |
| 25,000 | `40dc5ce9` | A livelock, stopped at 75 s. A million segments lost supply at once, and the leader was deposed in turns of 0.7 s. Each successor derived all of them in its first turn, of 9 to 20 s, and was deposed. No breaker opened. |
| 25,000 | `0218cacd` | Stopped after about 100 s and 17 elections. At 85 s, 137 switches had moved. The first turn is now bounded, but later ones took up to 12 s: in deriving outages, and in `SetAllowance`, which sorts and wakes every dead segment. |
| 5,000 | `0218cacd` | It ran to its end. The breakers were open 24 s after the loss, but there were 109 elections, with turns of up to 7.7 s. Of the logged stacks, 57 were in the planning of areas and 29 in their ranking. Its audit was stopped after 20 minutes of CPU, so its promises and `block_current_s` are unchecked. |
| 100 | before `70d68075` | In `simulate`, which charges nothing for CPU: no violation, and no close before the resume. |

A turn has no bound on the size of one dead area, which here is most of the utility. Each election makes the successor plan it again.
[lost-grid](lost-grid.md) corrects that diagnosis, and has the later runs.

# Compact reports, and a narrow collector

## Problem

At the second baseline, pooled p99 `restore_s` was 8.2 s with 64 kbit/s collectors and 38.5 s with 19.2 kbit/s. A 19.2 kbit/s collector carries
about 35 datagrams a second for 100 controllers. A heartbeat took 82 bytes on the air and was acknowledged, and every urgent message went three times.

## Method

`fenmark bench WORKLOAD --mode simulate --feeders 150 --faults 40 --tail 15s --seed 1`, with 10 to 20 storms pooled (3,000 to 6,000 samples), called through
a small driver that also prints p90 and "top 5%", the mean of the slowest 5% with each sample clipped at six medians. Any change reshuffles the draws.
At 19.2 kbit/s, about 0.05 s of p50, 0.3 s of the top 5% and 0.8 s of p99 are noise. The planner changed between the tables, so compare only within one.
Names in capitals are environment variables with the prefix `FENMARK_`, and the others are `--pacing` fields, at the commit that each table names.
The estimator of those commits failed one line test against a located fault on seed 4 in some rows, and left one segment dead on seed 8; neither depended on the row's change.

## The format

28 of the bytes are IP and UDP, so no payload can save more than two thirds. The tag went from 12 to 8 bytes, and a heartbeat's payload from 37 to 16.

| Way to omit unchanged fields | Verdict |
| --- | --- |
| "Unchanged since status number X" | Not built. An event report would still be full, about 97 bytes against 66, and every replica would need exactly status X. |
| Omit field groups that are unchanged since an acknowledged status, and add a digest of the whole status | Chosen. Any later base works. A wrong base or acknowledgement is detected, and costs one poll. A replay cannot pass after the truncated times wrap, since the digest covers the full ones. |

Heartbeats are no longer acknowledged one by one; the leader polls for a lost one. Answering all of them for a minute after an event (`ACTIVITY_MS=60000`, ade253a)
raised the reference downlink from 12 to 23 kbit/s, for a top 5% of 1.52 against 1.61 s, which is within the noise. A period of 4 s instead of 2 s gave 1.57 s, and 0.7% of
states unknown instead of 0.4%, but 7.4% on the slow mesh. The period is therefore 3 s, and 2 s on a slow link.

## Retries were the larger problem

I expected the bytes to decide. In the first trace at 19.2 kbit/s, the 30 reports of one outage filled the collector for 1 s. Every timer was a multiple of the 140 ms round trip, so
each report was repeated, polled for, and answered again before its first copy had left the queue. All timers now include the burst time, the air time of 32 reports.
Each row changes one thing at ade253a, on `collector-19`, 10 storms.

| Change | p50 | p90 | p99 | Top 5% | Unknown |
| --- | --- | --- | --- | --- | --- |
| None (deferral of 4 burst times, heartbeats at 25%) | 1.35 | 2.90 | 6.18 | 5.19 | 39% |
| No burst time, and so no deferral (`BURST=1`) | 1.81 | 3.47 | 7.20 | 6.13 | 40% |
| Every loss of voltage reported at once (`DeferSize=0`) | 1.76 | 3.35 | 6.06 | 5.42 | 39% |
| **Twice the deferral** (`DeferSize=800`) | 1.27 | 2.38 | 5.18 | 4.41 | 39% |
| **Defer passages before the last one too** (`PathDefer=1`) | 1.22 | 2.66 | 6.66 | 5.33 | 40% |
| **No second copy of an urgent report** (`UrgentCopies=1`) | 1.28 | 2.65 | 5.26 | 4.79 | 40% |
| Reply to a command at once, and not with its result | 1.25 | 2.41 | 6.51 | 5.40 | 39% |
| Gather reports at a peer (`GatherTime=120ms`) | 1.21 | 2.43 | 5.51 | 4.60 | 40% |
| **Heartbeats at 50%** (`HEARTBEAT_PERCENT`) | 1.43 | 3.16 | 7.14 | 5.76 | 12% |
| Heartbeats at 12% | 1.28 | 2.67 | 5.40 | 5.11 | 54% |

Operators would not accept 40% of states unknown, so heartbeats keep half of the collector, and yield it: a controller that senses a sag skips its heartbeats for about three burst times,
and the leader polls for them only when no move has been reported lately. At c237bc7, with the bold rows together, on 20 storms:

| Change | p50 | p90 | p99 | Top 5% | Unknown |
| --- | --- | --- | --- | --- | --- |
| None | 1.27 | 2.66 | 6.14 | 5.14 | 13% |
| Heartbeats do not yield (`SagBursts=0`, `ACTIVITY_BURSTS=0`) | 1.36 | 3.13 | 7.32 | 5.78 | 13% |
| Gather reports at a peer | 1.20 | 2.61 | 6.11 | 5.00 | 13% |

The row without yielding also broke promise 4 once.

## What lost

- **Gathering** (`controller/gather.go`, added in 181b10d and removed in 2450cd4). A peer collected routine reports, each still sealed, into one datagram. Peer links join only adjacent
  controllers and most segments have two or three, so few reports share a header. Once those reports are deferred, little is left to gather: the uplink stayed at 10.9 kbit/s. Gathering a whole feeder would take
  up to 20 hops, each with 30 ms and 5% loss, and was not built. Nor were gathered commands, since the commands of one round seldom go to neighbours.
- **Announcing a new leader to every controller** (`ANNOUNCE`, ade253a). Without it the top 5% was 1.49 against 1.61 s on the reference radio, and 4.60 against 4.95 s at 19.2 kbit/s. Detours already reach another replica.
- **Congestion feedback** (added in ba79ed0 and removed in fdb9317). The leader stopped copies and slowed the retries while a collector's reports arrived late. In full-size storms
  from seed 7003, p99 went from 3.16 to 3.42 s at 64 kbit/s, from 7.60 to 7.39 s at 19.2 kbit/s (6 storms each), and from 5.19 to 5.17 s on the crowded collector (18 storms). Only p90 gained, by 6 to 9% in the last two.
- Polls driven by operators' queries were not built then. [A later entry](feeder-gathering.md) measures them, and gathering by feeder.

## Learning the bandwidth

The leader follows a message with a padded one, and the controller reports the gap between them. With the replicas configured for 256 kbit/s whatever the collector, at 3b17244:

| Collector | Configured: p50 / p99 | Only measured |
| --- | --- | --- |
| 64 kbit/s, 12 storms | 0.85 / 2.19 | 0.83 / 2.14 |
| 19.2 kbit/s, 18 storms | 1.24 / 5.37 | 1.31 / 6.49 |
| 19.2 kbit/s with `coherence_ms` 0, 6 storms | 1.28 / 5.89 | 5.0 / 34, and some clusters never became ready |

A link that draws a delay for each datagram buries the gap, and halving the rate while probes go unanswered (3b17244, then removed) did not repair that. So `collector_kbit_s` stays as the upper bound,
the simulators set it as an operator would, and the measurement corrects a setting that is too high. The round trip is only ever measured, and nothing reads the loss or the coherence time.

The randomized simulation found that replayed probes all show the same gap, which passed as a measurement of 0.9 kbit/s. A controller now measures each probe once,
7 of 11 gaps must agree, and an estimate that later gaps contradict is dropped.

## Result

`fenmark bench WORKLOAD --mode simulate --runs 8 --seed 7001` at e6e76d9, at full size (24 runs of `crowded-collector`). No run stranded any load.

| Workload | p50 | p99 | Target | Second baseline's p99 | Unknown, worst run | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `collector-19` | 1.36 | 7.50 | 8 | 38.5 | 14.8% | 2 |
| `collector-64` | 0.92 | 3.06 | 3, missed | 8.21 | 1.1% | 0 |
| `slow-mesh` | 1.69 | 5.17 | 5, missed | 12.86 | 0.8% | 0 |
| `burst` | 0.83 | 2.67 | 2.5, missed | | 0.5% | 0 |
| `crowded-collector` | 0.86 | 4.42 | | | 3.3% | 0 |

Both violations (seeds 7002 and 7003) are of promise 4: a plan showed as applied 5.1 and 5.7 s after its last step, where the audit allows 5 s. No report of the move arrived for 5 s,
presumably because the collector's queue was full. Retrying such a report without doubling the burst time (2f51a03, removed in the next commit) still gave 2 violations in 48 storms, against 2 in 18.
Retrying after half a burst time gave none in 18, but raised p99 from 7.78 to 8.38 s. This is open.

Since e8abea0 a controller does not answer a repeat of a command that crosses its reply, and on a narrow collector it lets the result of a close be the reply. Over 6 storms from seed 7003,
the top 5% went from 2.84 to 2.70 s at 64 kbit/s and from 5.95 to 5.84 s at 19.2 kbit/s, which is close to the noise. It stays because it only removes datagrams.

## The count rule needs the deferred reports

On the same 12 simulated storms (`collector-19`, from seed 520001), p50 / p99 went from 1.27 / 5.38 s at `6ad9d68` to 2.08 / 6.86 s at `4c09f4e0`. `leader-kill` hardly changed.
A bisection on three reduced storms found `de08e9eb`, [the switch-over to the count rule](estimator-switch-over.md), which took their p50 from 1.44 to 2.07 s.

The old estimator cleared a whole branch by the report of the switch at its start. The count rule clears each zone by the report of its own supplier, since an indicator further away may have missed.
So it needs the reports that the controllers defer. In one traced outage of 19 switches on an idle collector, the fault was located 0.29 s after the trip, the polls for the other reports arrived from 0.92 s on,
and the tie's close was sent after about 2 s. At `bf84d1c9` that close arrived after 0.47 s.

The guess was that sending those reports sooner would repair it. Each row is 12 reduced storms from seed 1, as under [Method](#method), and a change of one or two constants that was not committed.

| Change | p50 | p90 | p99 |
| --- | --- | --- | --- |
| `6ad9d68` | 1.25 | | 3.57 |
| **None** | 2.03 | 3.13 | 4.53 |
| No deferral of a loss of voltage | 1.82 | 3.26 | 5.65 |
| That, and polls after a whole burst time instead of half | 1.86 | 3.57 | 5.75 |
| A twentieth of the deferral | 1.86 | 3.41 | 5.54 |
| About that, and polls after a whole burst time | 1.96 | 3.55 | 5.88 |
| Polls with no burst time | 1.89 | 3.10 | 5.32 |
| Polls a further fifth of a burst time sooner | 1.81 | 3.15 | 5.59 |

Each gains at most 0.22 s of p50, and all six have a worse p99, so nothing changed. The air time is in the way: 20 to 30 reports take 0.6 to 0.9 s at 19.2 kbit/s, in any order.
Only fewer reports would help. A tie with a line test could close onto zones whose reports are outstanding, once a switch before them has reported no passage. That changes what may be energized, and was not built.

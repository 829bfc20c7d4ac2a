# Gathering by feeder, and other ways to send less

## Problem

At ac84c17, pooled p99 `restore_s` was 3.72 s with 64 kbit/s collectors and 8.9 s with 19.2 kbit/s, against targets of 3 and 8 s.
[Compact reports](compact-reports.md) had left two designs unbuilt: gathering a whole feeder's messages over its peer links, and polls on demand in place of heartbeats.

## Method

`fenmark bench WORKLOAD --mode simulate --seed 1` at full size, with 12 storms of `collector-64` and 8 of `collector-19`. A cell gives p50 / p99 / top 5% in seconds,
then the worst run's share of unknown states, and a collector's mean uplink traffic in kbit/s. The top 5% is the mean of the slowest 5%, each clipped at six medians.
I take 0.15 s of p99 and 0.07 s of the top 5% as noise at 64 kbit/s, and three times that at 19.2, from the spread of rows that change almost nothing.
Names in capitals are environment variables with the prefix `FENMARK_`. The commits were rebased after the measurements, so they draw differently now.

## What won: pacing by the uplink's backlog

In a cluster of faults, repeats, polls and detours were over half of the bytes in a full collector. Since 4f3607b the leader estimates the queue from the age
of the reports, holds polls back, and tells the controllers, which do not answer for a report that is still queued. 63e0d67 has its parts behind variables;
their separate figures were not kept. It is the base of every row below.

## Gathering by feeder

Commit 3a88954, about 750 lines. A grant gives each controller its parent and children in the feeder's normal tree. Reports join on their way to the breaker, whose controller
sends one bundle. Each report stays sealed end to end, and each hop is sealed with the peer key and sent twice, 110 ms apart. The heartbeats of a tree share one phase, deepest first.
The leader's messages to a tree share one datagram, which its first receiver floods over the tree. It ran only in simulation.

| Gathered (`GATHER`) | 64 kbit/s | 19.2 kbit/s |
| --- | --- | --- |
| **Nothing** | 0.92 / 2.91 / 2.46, 1.2%, 13.9 | 1.29 / 5.29 / 4.54, 15.6%, 10.5 |
| Deferred reports (1) | 0.92 / 3.03 / 2.52, 1.5%, 13.9 | 1.29 / 5.60 / 4.63, 15.7%, 10.5 |
| Those and heartbeats (3) | 0.93 / 3.16 / 2.62, 2.6%, 10.2 | 1.33 / 5.76 / 4.64, 21.1%, 7.5 |
| The same, in trees of at most 4 hops (`GATHER_DEPTH=4`) | 0.92 / 3.03 / 2.52, 1.7%, 10.1 | 1.32 / 5.31 / 4.48, 16.9%, 7.5 |
| 3, with the saving spent on a shorter period (`HEARTBEAT_MS=3300`, `HEARTBEAT_SCALE=0.7`) | | 1.37 / 5.99 / 4.84, 8.3%, 9.9 |
| Acknowledgements (4) | 0.92 / 2.97 / 2.50, 1.5%, 13.9 | 1.28 / 5.48 / 4.52, 15.5%, 10.5 |
| Commands and urgent polls (8) | 0.95 / 3.12 / 2.58, 1.5%, 13.8 | 1.34 / 5.70 / 4.75, 14.9%, 10.5 |
| Evidence and results (16) | 0.95 / 3.16 / 2.64, 1.5%, 13.9 | 1.43 / 5.70 / 4.76, 15.8%, 10.5 |
| 7, with 4 hops and `BUNDLE_BYTES=250`; at 19.2 also the shorter period | 0.92 / 2.97 / 2.54, 1.9%, 10.1 | 1.38 / 5.65 / 4.70, 6.8%, 10.0 |

On 24 storms of `crowded-collector`, gathering heartbeats took the uplink from 138 to 106 kbit/s, p99 from 2.10 to 2.22 s, and unknown states from 3.1 to 3.5%. No row had a violation.

A heartbeat takes 56 bytes alone and 31 in a large bundle, since it keeps its tag, time and digest. Small feeders and late hops leave a saving of 28%, and no restoration gets faster.
Heartbeats already yield during an outage, and the messages that a restoration waits for lose more in the hops than they gain in the queue.
The one real gain is freshness at 19.2 kbit/s: the last row halves the unknown states, for 0.09 s more at the median. That did not justify a routing tree in every controller.
A utility that needs fresh states on such a collector should start from that row.

## Reports only where evidence is needed

| Change | 64 kbit/s | 19.2 kbit/s |
| --- | --- | --- |
| Every loss of voltage is reported at once (`DEFER=0`, 25e6fe3) | 0.99 / 3.08 / 2.58, 1.1%, 13.8 | 1.76 / 6.10 / 5.30, 14.1%, 10.5 |
| **Only evidence at once, and the rest deferred** | 0.92 / 2.91 / 2.46, 1.2%, 13.9 | 1.29 / 5.29 / 4.54, 15.6%, 10.5 |
| Four times the deferral, so that heartbeats carry most of the rest (`DEFER=4`) | 0.92 / 3.01 / 2.50, 1.5%, 13.9 | 1.30 / 5.29 / 4.42, 15.2%, 10.5 |
| A later base, for the next two rows | 0.93 / 3.07 / 2.51, 1.7%, 13.9 | 1.30 / 5.51 / 4.58, 14.9%, 10.5 |
| A poll is requested only when it is due (`COPIES=64`, 1ba4ca3) | 0.92 / 3.04 / 2.53, 2.3%, 13.7 | |
| A poll is cancelled once the fault is located (`COPIES=128`) | 0.92 / 2.93 / 2.43, 1.9%, 13.8 | 1.29 / 5.58 / 4.65, 17.6%, 10.5 |

The first report of an outage schedules polls of the whole dead area, and they leave even if the fault has been located meanwhile. I expected much from cancelling them, and the gain is at the noise.

That row also broke promise 1 once, through a bug that the product had too. A breaker reclosed and tripped on a second fault before the switches behind it had reported the first outage.
The estimator joined the two trips without comparing their times, and the breaker tested a located fault. A case with those two faults failed on 14 of 150 seeds with
cancelled polls, and on 2 without. With the fix of 007bdbd it fails on none; see the regression case `second-trip-before-deferred-reports`.

## A rare heartbeat, with polls on demand

Commit 25e6fe3. Heartbeats get 12% of a collector that they cannot keep fresh, and the leader polls while the uplink is idle. All rows have `POLLED=1`, at 19.2 kbit/s.

| Change | Result | Downlink kbit/s |
| --- | --- | --- |
| **None: the period alone adapts** | 1.29 / 5.29 / 4.54, 15.6%, 10.5 | 3.6 |
| Polls in rotation | 1.26 / 5.05 / 4.24, 25.5%, 8.6 | 9.2 |
| Queried switches first (`QUERY=1`) | 1.27 / 5.31 / 4.28, 18.4%, 8.6 | 9.2 |
| A query also waits up to 0.5 s for its polls (`QUERY=2`) | 1.26 / 5.33 / 4.40, 16.9%, 8.7 | 9.2 |
| That, with only queried switches polled (`REFRESH=0`) | 1.25 / 5.50 / 4.40, 25.9%, 4.9 | 4.3 |
| `QUERY=2`, with polls during a restoration too (`YIELD=0`) | 1.26 / 5.60 / 4.49, 12.3%, 8.7 | 9.4 |

Operators ask about the feeders that are being restored, so their polls need the collector just when it is full. Each row trades freshness against the tail, and none clearly gains both.
At 64 kbit/s (`POLLED_SHARE=0.1`), polling only queried switches gave 0.91 / 2.86 / 2.40, with 4.5% unknown.

## Fewer copies at 64 kbit/s

Commit e613492 (`COPIES`). Without detours the top 5% rose to 2.65 s, and without those of evidence to 2.56 s. No detour for a repeat (2.47), a longer window
in which a repeat gets no reply (2.47), a later repeat of a command (2.52) and later polls for evidence (2.47) changed nothing.

## Choice and result

The backlog pacing, the deferral and the adaptive period stay. 873bac1 removes the rest. These are 24 simulated storms a row at b5fcf59, from the new seed 9101. None stranded load.

| Workload | p50 | p99 | Target | Unknown, worst run | Violations |
| --- | --- | --- | --- | --- | --- |
| `collector-64` | 0.92 | 2.97 | 3 | 1.4% | 0 |
| `collector-19` | 1.28 | 5.45 | 8 | 19.2% | 1 |
| `crowded-collector` | 0.84 | 2.62 | 5% unknown | 2.2% | 0 |

`collector-64` has no margin, and background bytes are not what remains: with heartbeats so rare that the uplink carried 4.0 kbit/s, p99 was 3.11 s. The tuning seeds give 2.35 s
even at 256 kbit/s. In four of them, 81 of the slowest 110 samples were searches for a hidden fault, 17 had a silent controller, 10 followed a blocked spell and 2 a failover.
With the searches at their floor, p99 would be 2.18 s.

The violation, on seed 9104, makes the `collector-19` row no valid speed result. It is of promise 4: after three faults on one feeder in 4 s, a plan showed as applied 5.9 s after its last close.
Reports were taking about 1 s, which is a full queue. No report of that close arrived until the reply to the third repeat that reached the controller, and those repeats arrived 2 to 3 s apart. This is open.

At 007bdbd, from the new seed 9201, again with no stranded load:

| Workload | Storms | p50 | p99 | Violations, worst run |
| --- | --- | --- | --- | --- |
| `collector-64` | 24 | 0.93 | 3.03 | 0 |
| `leader-kill` | 8 | 0.83 | 2.25 | 0 |
| `burst` | 8 | 0.83 | 2.60 | 0 |
| `slow-mesh` | 8 | 1.67 | 5.01 | 0 |

# Priorities and stalls in the event loop

## Problem

At 120,000 controllers, start-up took 6 elections after the first. A log record for each slow turn, added first, showed turns of up to
1.2 s with no time on the disk. Three things were wrong:

1. Relayed statuses shared a queue with Raft's messages, and a turn took 1,024 messages of up to 2,000 statuses each.
2. A leader in a long turn was indistinguishable from a dead one, and its successor inherited the same work.
3. Commands left through one FIFO behind up to 2 s of acknowledgements.

## Wrong suspects

I expected the three costs that grow with the utility to be the cause. At 120,000 switches:

| step | time | decision |
| --- | --- | --- |
| a new leader: copy the state, rescan every status | 25 ms in a benchmark; a turn of 63 ms in a loaded run | left; it is paid once for each failover |
| encoding a snapshot of an idle state | 7 ms | left in line; only changed records are stored |
| `GetStatus`: count the grants | 4 ms, or 11% of the loop at 10 calls a second | the count is cached for 4 µs a switch |

## Changes (18a5abf)

| change | mechanism |
| --- | --- |
| outbound priority | Commands and polls have their own queue, which fills each batch first. The acknowledgements' queue is an eighth as long. |
| relay queues | Relay messages hold at most 256 statuses, events apart from heartbeats. They wait in bounded queues, and a turn takes 16 KiB of each. Raft's messages skip them. |
| busy notices | While a turn lasts over 40 ms, another goroutine tells the peers, which then neither campaign nor step down. A killed or paused process sends none, so its failover is as fast as before. A token bucket (1 s, refilled at a tenth of real time) lets a hung leader, or one whose disk stays slow, be replaced. |

Each was removed by itself, under starvation: `fenmark bench peak --seed 3 --duration 60s --faults 200`, with the three replicas
and 7 busy loops on one CPU from 15 to 45 s, which leaves a replica about 0.09 core. Two runs each, the four variants at the same time, state on tmpfs.
No run had a violation or stranded load.

| variant | elections | `restore_s` p50 | p99 | median downlink, ms |
| --- | --- | --- | --- | --- |
| **all three** | 1, 0 | 1.16, 0.94 | 6.2, 2.5 | 117, 119 |
| one outbound FIFO | 4, 7 | 1.52, 1.51 | 8.4, 13.3 | 281, 221 |
| no busy notices | 9, 7 | 1.11, 1.24 | 2.7, 7.6 | 101, 143 |
| relays handled on arrival (still 256 a message) | 1, 2 | 0.92, 1.09 | 2.7, 3.1 | 82, 90 |

An earlier run of the first row gave 3 elections, 1.44 and 8.9 s, so the noise is large. The outbound priority shows in the downlink time,
and the busy notices in the elections. The relay queues show no gain at 12,000 controllers, and may cost a little. They stay because
without them a turn has no bound, but their gain at 120,000 was not measured apart from the other two.

## Start-up at 120,000 controllers

One run each, on a shared machine whose load average peaked at 140 to 170 during all three.

| commit | elections after the first | longest logged turn |
| --- | --- | --- |
| 4d5f2f0 | 6 | over 1.2 s |
| 18a5abf | 1 | over 0.28 s |
| eb92ae7: the cached count, and each replica in its own session | 0 | 0.08 s |

The last step is mostly the test bed's. With autogroup scheduling, a session shares one CPU allotment, so the replicas had competed with 64
device processes. It moved the query p99 from 11.0 to 7.4 ms in one side-by-side run at 12,000 controllers.

Start-up still takes 45 s. Every controller creates and syncs its state file before it confirms its grant, and one disk does about 3,000 of those a second.

The first of these runs also failed its audit: 2,086 of 2,399 queries were refused, nearly all in the final sweep. At that moment I had started
four more clusters on the machine, and the replicas' turns were spending 150 ms on inputs.

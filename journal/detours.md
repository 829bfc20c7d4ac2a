# Detours: redundancy that survives a burst

## Problem

Three copies 10 ms apart were tuned on a radio that drew a delay for each datagram. A link that holds one draw for 100 ms, and delivers in order, gives all three the same fate.
A later copy survives a loss, but can never overtake a slow datagram, and about one round trip in twenty takes over 450 ms. A restoration needs several in series.
[Compact reports](compact-reports.md#method) has the method. On the reference radio, about 0.01 s of p50 and 0.1 s of the top 5% are noise.

## Options

A detour sends the same sealed datagram through a neighbour's uplink, which has its own draw. Upward, each copy goes to another replica, which also covers a failover.
Each row changes one thing at ade253a, on 10 storms.

| Workload | Redundancy | p50 | p90 | p99 | Top 5% | kbit/s up / down |
| --- | --- | --- | --- | --- | --- | --- |
| `leader-kill` | A second copy after 110 ms, no detour (`MAX_DETOURS=0`) | 0.826 | 1.10 | 2.42 | 2.02 | 28.2 / 10.1 |
| | That, and 1 detour | 0.772 | 1.02 | 2.03 | 1.70 | 29.4 / 11.3 |
| | 2 detours | 0.782 | 0.96 | 2.02 | 1.61 | 29.6 / 12.2 |
| | 4 detours | 0.767 | 0.99 | 2.00 | 1.52 | 30.9 / 13.6 |
| | 2 detours and no second copy (`UrgentCopies=1`) | 0.779 | 1.00 | 1.96 | 1.60 | 29.5 / 12.1 |
| | 2 detours, and more for losses of voltage (`EvidenceDetours=2`, `RoutineDetours=1`) | 0.790 | 1.01 | 2.08 | 1.59 | 29.7 / 12.1 |
| `slow-mesh` | Detours only for retries (`SLOW_DETOURS=0`) | 2.17 | 3.89 | 8.06 | 6.80 | 27.8 / 9.2 |
| | 2 detours | 1.61 | 2.82 | 5.95 | 5.02 | 28.2 / 9.5 |
| | 6, some through two peers | 1.47 | 2.29 | 5.12 | 4.30 | 29.1 / 10.3 |
| | 6, retries after half a round trip, silence after 2 and not 3 | 1.42 | 2.27 | 3.77 | 3.48 | 29.4 / 10.4 |

At 64 kbit/s, one detour gave a top 5% of 2.04 s against 2.30 s with none (abc89f6, 16 storms).

## Choice

Detours, and no spaced copy. Their number is the base-2 logarithm of the round trip over six air times: none at 19.2 kbit/s, one at 64, three on the reference radio and six on the slow mesh.

[Relaying through a peer](peer-relay.md) had lost before, because it copied every status just when the collector was full. A detour copies only commands, moves and evidence, and the leader adds
none to a collector with a backlog. I still expected them to cost time in `burst`. On 12 storms of 45 feeders (c237bc7), the top 5% was 4.91, 4.71, 4.66 and 4.63 s for 0 to 3 detours.

A controller that has lost only its uplink is now reachable. Several tests had used `uplink_down` to cut one off, and now cut its peers too.

## What the traces showed

- A poll that left between a command's release and its commit counted as the command's first copy. That delayed the command by a retry interval, 1.8 s on the slow mesh, and often expired it (e8f3494).
- Polls that nothing waited for were repeated before their reply could arrive: 26,000 polls for 108,000 heartbeats. They now wait two round trips, which halved them.
- When a recloser and its breaker trip together, current leaves the upstream faulted segment for the other fault, and its peers saw no fault. They now count entries against exits (c237bc7).
- The median is 0.77 s against a floor of 0.60 s. That floor has a peer hop between the open and the close. Here the read-back goes up and the command comes down, about 45 ms each with detours, and both wait for the slower of two opens.

# Pacing bulk data between replicas

## Problem

A tester (a model) ran 12,000 controllers with one replica down, and narrowed the link between the other two to
256 kbit/s, with a queue of 50 packets. Of 30 faults in 120 s, nothing was restored until the link widened. The leader
relays about 0.9 Mbit/s of statuses, and they shared a connection with the heartbeats.

## Options

| option | verdict |
| --- | --- |
| A connection of its own | Not enough, by calculation: TCP fills the link's queue, and 50 packets take 2.3 s there. The election timeout is 0.2 s. |
| A configured rate | The link's rate changes, and a wrong default would starve either the heartbeats or the followers. Not built. |
| A window from the kernel's counts | A proxy or a tunnel that ends TCP hides the link from them. Not built. |
| **A delay-based window, on the receiver's acknowledgements** | Chosen. |

The window grows by a quarter in each round trip, and at least halves when the round trip exceeds its baseline by 40 ms.
The halving drains the queue, so a flow that measured its baseline behind another corrects it. A round trip that stays
high for 1 s at the smallest window becomes the baseline, since a longer path must not starve the flow.

Entries are not paced below 256 KiB: after a change of the path, the window takes seconds to recover, and commands must
not wait for that. Relayed statuses expire in the queue, so the link carries recent ones.

## Measurements

The first version wrote the whole window at once. The transmission time of that one part then counted as a queue.
Parts of an eighth of the window fixed that. In virtual time (`go test -v ./internal/server/peernet -run 'Window|Flows'`):

| link | round trip | share used, one part | share used, eight parts | longest wait in the queue |
| --- | --- | --- | --- | --- |
| 256 kbit/s | 30 ms | 0.60 | 1.00 | 82 ms |
| 256 kbit/s | 200 ms | 0.19 | 0.68 | 76 ms |
| 2 Mbit/s | 30 ms | 0.54 | 1.00 | 62 ms |
| 2 Mbit/s | 200 ms | 0.15 | 0.63 | 60 ms |

Up to four flows on 256 kbit/s waited at most 140 ms, over five minutes for each count.

In the tester's run on real processes, the 30 tripped switches closed again after 0.8 to 2.2 s, with a median of 1.0 s.
The follower was in contact with 1,280 of the 12,000 controllers, so its answers were mostly `unknown`.

## Cost

Two more connections for each pair of replicas, and an acknowledgement for each paced part. The framing has a new version.

On a wide link the pacing cost nothing measurable. A burst of 400 faults in 10 s on 12,000 controllers, with a leader kill,
ran alternately on a busy machine. The p99 of `restore_s` was 4.5 and 4.9 s with it, and 4.8 and 4.8 s at `bf84d1c9`.
Unknown states were 0.9% with it, and 0.9 to 1.0% before.

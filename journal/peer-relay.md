# Relaying through a peer

## Problem

A controller whose uplink is down can often still hear its neighbours. The supervisor treats it as silent: it widens the fault zone past it,
or cannot use its tie, until the uplink returns. `restore_s` leaves that wait out as blocked time, but the customers are dead all the same.

## Prototype

Commit 547b4cf, about 130 lines. After three unanswered statuses, a controller also sends each status to one of the peers in its grant, which forwards it to the
replica. For 3 s after a relayed status, the replica also sends each `Downlink` through that peer. The inner datagram stays sealed end to end, so the peer can only drop
or delay it, and fencing and expiry are unchanged. The detour ends when a direct `Downlink` says that the uplink works.

## Measurements

Ten simulated storms a row, pooled; [radio pacing](radio-pacing.md#method) has the method and the columns. Queued counts the uplink datagrams a run that waited over 100 ms in a collector.

| workload | relay | `restore_s` | no hidden | worst | outage | customer minutes | unknown | queued | overflowed | V |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | **off** | 0.704 / 0.90 / 2.14 | 0.701 / 0.81 / 1.40 | 2.69 | 1.45 / 24.5 | 966,000 | 0.026% | 18 | 0 | 0 |
| | on | 0.703 / 0.90 / 2.17 | 0.700 / 0.81 / 1.41 | 2.69 | 1.37 / 23.2 | 964,000 | 0.033% | 52 | 0 | 0 |
| `burst` | **off** | 0.712 / 1.13 / 2.62 | 0.707 / 0.87 / 1.67 | 3.28 | 1.67 / 26.4 | 1,226,000 | 0.169% | 848 | 0 | 0 |
| | on | 0.715 / 1.07 / 3.06 | 0.710 / 0.86 / 1.88 | 4.25 | 1.56 / 25.4 | 1,220,000 | 0.138% | 2,120 | 43 | 0 |

`fenmark fuzz --seeds 3000` finds no safety failure, and three seeds with stranded load, as the base does; two of them are the same.

## What failed

- Relaying is not free in a burst. A controller cannot tell a dead uplink from a full collector or a failover, so it relays just then, through a peer
  that usually shares the collector. Queueing more than doubled, the collectors overflowed, and p99 rose by 0.4 s.
- The gain is small: about 6% of the mean outage, and under 0.5% of customer minutes. Over half of the generated radio outages cut off the peers too,
  and when a whole substation's uplink is down, only the controllers at its edge have a peer with another collector.

## Choice

Not in the product. The generated outages last 5 to 30 s. Where single uplinks fail for hours, the gain would be far larger, and the prototype would be
the place to start. It should then relay only after several seconds of silence, and only through a peer whose own uplink is being acknowledged. That variant was not measured.

The product now has [detours](detours.md), and [routes](backhaul.md) for a substation whose uplink stays down.

# Reads that survive a stopped clock

## Problem

A replica answered for 2 s of its own monotonic clock after its last proof. A leader whose clock stood still for 20 s
therefore answered from its old state, in 5 of 5 runs at `238b796`.

## Options

| option | result |
| --- | --- |
| `CLOCK_BOOTTIME`, or a comparison with the wall clock | Not built. Both stop too when a hypervisor pauses the machine, and a step of the wall clock would look like a suspend. |
| A ReadIndex round for each batch of reads | Kept. It proves the log with no clock, but not the age of a status: a silent switch that had moved during the suspend still looked fresh. |
| Exit when the peers show that the clock lags | Not built. One fast clock would stop both other replicas. |
| Advance the clock to the peers' lower bound | Kept. A suspend becomes a pause, which everything else already handles. |

A read now waits for the leader's event loop, at a follower too. With 80 ms between replicas, the p99 of a query was 206 ms
against 26 ms with none, in one peak storm each on separate virtual machines.

## What the fuzzer found

Each is a regression case.

- **Corrections under 250 ms kept the stored statuses.** Statuses taken in between the stop and its correction have wrong
  arrival times, and a suspend of 116 ms stranded a segment. Every correction now discards them.
- **The clock kept its ID.** The offsets between the replicas' clocks were then wrong, and up to 16% of states were unknown.
- **Every peer restarted during the suspend**, so none held a bound, and a stale position was answered. Each bound now says
  from which reading it is unbroken, and older statuses count as unknown.

One idea was dropped on paper: advancing the bounds on the other clocks together with one's own. A bound taken after the
stop would overshoot, and the replicas would push each other forward without end.

## Not covered

No peer can reveal a suspend of all replicas at once, so the fuzzer suspends only a minority. A clock that runs more than
0.2% fast, against the stated assumption, now drags the others along and causes elections.

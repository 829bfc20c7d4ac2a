# Election timing

## Problem

A new leader's first close must start within 0.6 s of the old leader's death, which leaves about
200 ms for the election. A timeout that short is also shorter than the stalls of a loaded machine
and the fsync of a slow disk. And the library draws its timeout from `crypto/rand`, so a simulation
that ticks it cannot be replayed.

## Options

Followers are never ticked. The wrapper keeps its own deadlines and calls `Campaign`. Each row
changes one thing in the chosen design. Virtual time, 3 replicas, delays up to 1 ms, 200 seeds (50
for the last column). The variants were one-line edits of `election.go`.

| variant | failover, median / worst | elections when all replicas stall for 250 to 290 ms | 20 commits within 60 s at 500 ms per fsync |
| --- | --- | --- | --- |
| **chosen** | 179 / 204 ms | 0 of 200 | 50 of 50 |
| random timeout of 200 to 400 ms instead of a fixed order of succession | 233 / 595 ms | 12 | 50 |
| no extension of a late timer | 179 / 204 ms | 62 | 50 |
| extension only when over 50 ms late | 179 / 204 ms | 32 | 50 |
| no backoff after short terms | 179 / 204 ms | 0 | 0 |

The median is below the timeout because the timer starts at the last heartbeat, not at the kill.

My first guess was that only a timer more than one heartbeat late shows a stall. The stall test
failed: the second successor's timer is due 40 ms later, so it was barely late and campaigned.

Backoff first counted a term as short relative to the scaled timeout. On reading it again, a leader
kill every 5 s would have kept the scale at its maximum once it reached 4. The threshold now grows
only by the election timeout itself.

## Other decisions

- **Step-down counts heartbeats, not time.** A leader that was itself stalled sent none, so it does
  not blame its followers. The library's CheckQuorum needs ticks on followers, so it is off, and the
  wrapper ignores pre-votes while a leader is live.
- **Proofs ride on heartbeats.** A ReadIndex request from each replica every 250 ms would add, by
  count, 64 messages a second to the 80 of an idle group of 3. One request per heartbeat round, with
  the followers' clocks in its context, adds none. An idle second of 3 replicas costs 0.33 ms of CPU,
  test harness included (`BenchmarkIdleSecond`).
- **The leader writes after it sends.** With 10 ms per write, a commit takes 10.8 ms instead of 20.8 ms.

These figures are from virtual time, not from real processes.

# Queries beside the event loop

## Problem

In `hurricane-full` a query's p99 was 470 ms, against a limit of 26 ms, and `grid-return` refused 14% of the queries, 47% in the first minute.
A query waited for a [proof of its view](../docs/replication.md#reads), which is a round of Raft heartbeats, and those leave and return only between the leader's turns.
So a query on any replica took about two of those turns, and was refused once they passed 350 ms.

## Roofline

An answer must cover every entry committed before the query, and must not rest on a clock that stood still. That takes one round trip to the leader and a majority, and the replica's own application of what the leader has committed.
Describing a feeder's 42 switches takes about 20 µs. Nothing in that needs the leader's step, which reads the committed state and the statuses, and changes neither.

## Options

| option | verdict |
| --- | --- |
| A lease: answer from a proof under 2 s old | Not built. It trusts the clock, which a suspend stops, and a read could miss an acknowledged write. |
| Check only the clock after the query arrives | Not built. It keeps promise 7, but a follower could again miss an acknowledged write. |
| Run Raft's heartbeats inside the step | Not built. A heartbeat keeps a hung leader in office, and an acknowledgement between them would apply entries under the draft. A follower still needs two round trips. |
| A published copy of each switch's row | Not built. It adds a write for each of 67,000 statuses a second to the loop that is short of time. |
| A view check from published state, and a read lock on the committed state | Chosen. |

## The design

Each flush of the inputs publishes the term, the leader, the commit index and the bounds on the peers' clocks, before any of its messages leaves. The goroutine of a peer's connection confirms a request from that copy.
If a majority and the leader are still in the reader's term, no later leader had been elected when the query arrived, so the leader's commit index covers all that any replica had applied.
The replies carry the same bounds on the reader's clock as Raft's messages. A reply that shows a stop does not count, and neither does a round whose peers have watched the clock for less time than the replica's status claims.
A corrected clock, or a jump of the wall clock, holds the answers until the loop has distrusted the earlier statuses.

`replica.QueryServer` is a pure state machine. The server runs it on a goroutine, and the simulator beside its replica. The loop holds the lock while it takes in reports and applies entries, and a reader holds it for at most about 4,000 rows.
**So no step may write the committed state or the statuses.** Only the race detector checks that. It found nothing in a real run of `queries` with 40 feeders, nor in 23 ordinary fuzz cases with a reader beside every flush.

The server now sends the messages of a flush before its step. Otherwise a follower would learn the commit index from a view check, and wait a whole step for the message that lets it apply that.

Queries of over 2,048 switches, and the lists, keep the loop's proof. So does every query beside a replica of an earlier release, which answers no view check.

## What it gained

`readbench measure`, with 25,000 open outages, 200 consoles and 1,000 queries a second, on three replicas of 8 cores.

| | before | after | how |
| --- | --- | --- | --- |
| p50 / p99 in ms, this change alone | 46 / 389 | 4.4 / 40 | One run each, with lost sources, for 20 s on a shared machine at a load of 25 to 45. `8cbb2449` against "Prove and answer short queries beside the event loop". |
| p50 in ms | 14.9, 16.1, 14.9 | 2.0, 2.3, 2.0 | Alternately on an idle 32-core machine, with faults only, for 25 s. `4f36ba30` against itself with this work and [the consoles'](consoles-in-a-storm.md) reverted. |
| p99 in ms | 89, 91, 63 | 12.6, 12.9, 12.0 | |
| slowest in ms | 184, 282, 136 | 44, 63, 76 | |

Those replicas share one machine, and no controller runs, so the lock is rarely held. Between sites the round trip adds 10 to 30 ms.

**Cost.** Each round is a request and a reply for each member, at most every 2 ms from each replica. The query loop took 0.5 s of CPU in 40 s on each replica, at 330 queries a second.
After a suspend or a restart of its peers, a replica refuses slightly more: 103 of 1,041 queries against 101 and 100 in `all-peers-restart-during-suspend`.

## What went wrong

- **The first version replaced the loop's proof in the simulator.** Each message there takes a random draw, so every later draw shifted, and four regression cases failed by races that had nothing to do with reads.
  Two of them fail on the unchanged code too, under one of 25 other seeds. It would also have left the loop's proof, on which every other read rests, with no audit.
  Now the loop gets every query, and for a random half the driver takes the QueryServer's answer, which has its own draws. In 12 runs of six cases, the traces were identical but for the records of queries.
- **A rolling upgrade would have refused every query** on the upgraded replicas, until the leader was upgraded too.
- **The queries first shared the loop's refusal.** One list that timed out on the loop made its replica refuse every query, although each of those had its own proof.

1,200 fuzz seeds from 7400000 with only the replicas' failures, suspends and clocks had no failure.

## What stands in the way

- A query waits while its replica holds the lock: for a large entry, a step of a snapshot, or the start of a term.
- A follower that is over 700 ms behind the leader's commit index refuses, and so does every replica while there is no leader.

# Reads with 25,000 open outages

## Problem

The target is 200,000 controllers and 750,000 fuses, with 25,000 open outages, 200 consoles and 1,000 queries a second. Every view of the whole utility was computed from nothing:
the [survey](console-read-models.md) five times a second under the recorder's lock, the [ranking](repair-order.md) every few seconds, and most of a list of outages in one turn of the event loop.

## The state

Simulating the whole fleet's storm would have taken about 40 minutes. So 500 or 1,000 ordinary feeders are simulated with one permanent fault each, and the network and its last snapshot are copied to 25,000 feeders.
No dead area crosses from one copy to another, and no controller runs. `tools/readbench` does this. There are two such states:

| state | dead segments | faults that need a crew | lateral incidents |
| --- | --- | --- | --- |
| faults only | 49,000 to 58,000 | about 5,500 | about 23,000 |
| with lost sources, and so with closing stopped | 193,000 | 5,000 | 23,000 |

## Where the time went, and what each change gained

These are single runs in one process, with `GOMAXPROCS=8` on an overloaded 32-core machine, in the state with lost sources unless stated. They are CPU time, or wall time where marked.

| cost | at 38e36748 | change | after | limit, and how it was counted |
| --- | --- | --- | --- | --- |
| One survey | 6.3 s | Keep each feeder's part, and renew those near a change | 80 ms with 5 changes: 33 for 133 feeders, 29 to sort 35,000 alarms, 20 to add up | About 10 ms: the changed feeders alone, at 0.15 ms each |
| The first survey | the same, 5.2 s wall | Six workers | 4.2 s, 1.1 s wall | |
| Copying a ranking's input, under the lock | 2.7 s | Part of the feeder's survey | 0.16 s, with no lock | |
| One ranking | 16.8 s | A heap of areas, and plans reused within the ranking | 13.4 s | |
| The next ranking | 16.8 s | Plans reused from the last one | 1.4 s | About 0.3 s: the walks of 5,000 areas. The rest rebuilds the projection of a million switches. |
| The whole list of outages, faults only | Its last turn described every possible outage and incident | Slices of one feeder, and pages | 0.6 s for each 4,000 feeders, in slices of 1 to 12 ms | 20 µs a row |
| Loading 570 MB of network, wall | 24 s | Arrays decoded on every core; lines beside switches | 16 s | Reading and one scan take about 2 s |
| Its digest, wall | 17 s | Encoded on every core, straight into the hash | 3.5 s | 0.4 s of SHA-256 |
| A backup's one turn, at 4,000 feeders | 130 ms | The steps of an ordinary snapshot | not timed | An ordinary snapshot's last step takes 27 ms at 25,000 feeders |

## Real replicas

`readbench measure` ran 38e36748 and the result alternately on an idle 32-core machine, in the state with faults only, for 12 s under load. A call was given up after 5 s.
The result includes other changes of the same day, among them the leader's. It lacks the shorter wait for a slow ranking.

| | 38e36748 | result |
| --- | --- | --- |
| Start to the first answer, s | 46.3, 30.6, 31.0 | 11.8, 12.1, 12.0 |
| Start until all three serve, s | 53.7, 38.1, 38.4 | 14.3, 14.5, 14.8 |
| An empty follower's start, s | not run | 12.4, 12.3, 12.9 |
| First overview, s | given up, three times | 0.96, 1.08, 0.65 |
| Query p99, s; failures of 12,000 | 3.4, 5.0, 5.0; 8,520, 163, 1,097 | 0.44, 0.22, 0.22; none |
| Slowest page of outages, s | all given up (it has only the whole list) | 0.39, 0.34, 0.39 |
| Slowest overview, s | given up in each run | 1.05, 0.64, 0.71 |
| Slowest page of repairs, s | all given up | 1.10, 0.77, 0.75, all provisional |
| Views of feeders that failed | 89%, 100%, 100% | none, but their median is 2.4 to 2.7 s |
| New terms under load | 4, 0, 0 | none |
| Resident MiB, leader; follower | up to 9,114; 7,900 to 9,500 | 8,544 to 9,227; 5,756 to 5,959 |

Two single runs of 45 s followed, with Chromium and the shorter wait. In the first, the machine's CPUs waited 496 s for their host: seven terms began, and most reads failed.
In the second they waited 5 s. The start took 23.7 s, no read failed, a query's p99 was 0.25 s, and the console opened in 1.1 s, at worst 1.7 s. The slowest pages took 0.44 s for outages, 0.90 s for alarms and 0.87 s for repairs.

Two hundred viewers at 12,000 controllers, with replicas limited to 2 GiB of data, needed no new mechanism. In one run on the overloaded machine the leader peaked at 915 MiB, and kept its term and every promise.
Most of the largest requests were refused as `STALE`, with the exhausted resource named. That run had no tags, and asked for no feeder.

## Choices

**What a change affects.** Recording every read of the state would be exact, but would put a hook in each accessor on the leader's hot path. Instead `changes.Tracker` notes the feeders that an entry names,
and the console widens that set by the ties that conduct or lie within a dead area, and by one more tie toward a dead segment. A property test compares the result with a whole survey after each of 300 random changes.
It passed on 400 seeds. Without the step toward a dead segment, or without closed ties, it fails within its usual 12. Without the ties inside a dead area it still passes, so that rule rests on argument alone.
Since advice may later read more, each refresh also renews 64 feeders in rotation. Once a simulated storm had settled, no feeder was touched for four minutes.

**Reuse in the ranking is exact.** The ranking owns the planner's view, so there it can record which feeders each search reads, and keep a digest for each. Ranking regions apart would have been faster,
and would overstate what two repairs restore through one backup, so it was not built. Cold load grows with time, which ended every cached plan, so a ranking now rounds each outage's duration up to a minute.

**A page of repairs does not wait.** The first ranking takes 8 s, and a request with no limit still waits for it. A page lists the present faults in the last known order, and says so.

**A list of outages stays on the leader's loop,** since its causes come from the planner and its closes by hand from admission. It describes each feeder once, and then once more if the log has changed it.
Repeating that until nothing changes would never end in a blackout.

**Reads get a share of each turn, by estimated cost.** A fixed 8 reads a turn starved them, and `/healthz` with them, once turns took 100 ms. The core is a pure state machine, so it counts rows and searches, and reads no clock.

## What failed

- **A stream spun.** It waited until 200 ms after a survey's start, which for a slow survey had already passed. That took 1.2 cores on each replica.
- **Doubling the decoded arrays** cleared and copied 4 GB, which was 4.3 s of the serial part of the load. They are now counted first.
- **48 views of feeders at a time, instead of 16,** should help a leader with long turns, where each waits several turns for its proof. It breaks a tested bound on memory, so it was dropped untimed.
- **Timing real replicas on the shared machine** gave each under one core, and elections. Those runs say nothing.

## What stands in the way

[Queries beside the loop](queries-beside-the-loop.md) and [consoles in a storm](consoles-in-a-storm.md) have what became of these.

- **The leader's turns.** With its controllers unheard, a leader of 1,000 such feeders uses 0.2 to 0.3 s of CPU a second with no input, half to judge segments again and half to decide areas.
  At full size its loop is 98% busy. A read needs two or three turns for its proof, on a follower too, so a query's median is 90 ms, and only 100 views of feeders pass each second. No run had a quiet leader at full size.
- **A whole list of outages** needs 3.7 s of the loop at full size, and gets a fifth of a busy one. It then exceeds a request's 10 s, so a client that does not page gets a refusal.
  Half of that cost reads only the state, and could run on workers.
- **The first ranking** takes 8 s on one core. Under load, 130 of 135 pages in 45 s were still provisional, and the cause was not established.
  In one process, with outages an hour old and 15 new tags each time, a ranking took 1.2 to 1.5 s, and it must take under 2 s to stay current. With every cold load changed it took 7.8 s.
  The benchmark's outages are all minutes old, so the steps of their cold load are the first suspect.
  The choice of a repair still takes time in proportion to its dead area, so one area with thousands of faults would take minutes. That was not measured.
- **Memory and the start** are set by tables that are sized by all switches, fuses included, and by the network's JSON. Three copies of the state take 1.3 GB.
- Installing a snapshot takes a follower one turn of about a second, and sending one copies it within a turn of the leader. Neither was changed.

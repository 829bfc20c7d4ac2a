# Routes around a lost backhaul

## Problem

A detour passed through at most two controllers, so a substation with no uplink kept only those beside its ties. With the routes switched off,
70% of the load that a working uplink restores was still dead after 30 s (24 storms, by the first definition below).

The peer graph decides what is possible. This is the share of controllers within so many hops of another substation's controller, at seed 1:

| network | 2 | 4 | 6 | 10 | 15 |
| --- | --- | --- | --- | --- | --- |
| reference | 53% | 85% | 96% | 100% | 100% |
| ordinary | 40% | 72% | 93% | 100% | 100% |
| sparse | 26% | 56% | 75% | 92% | 97% |

Making a substation's breakers peers would close the sparse family's gap, but changes every grant. It was not built.

## Design

These were compared on paper.

| option | verdict |
| --- | --- |
| Controllers exchange distances | It needs no leader, but costs traffic while nothing has failed. [The first relay](peer-relay.md) also showed that a controller cannot tell a dead uplink from a full collector. |
| Routes in the grant | A grant is logged and stored, and a route changes with every silent hop. |
| The leader keeps the tree | A new leader would first cut the routes that still work. |
| **The schedule names a next hop, and each report repeats it** | Chosen. The leader reads the tree from the statuses, which every replica has. |

The unit of failure is the substation, and the test is that no status arrives directly. So a single dead uplink keeps its detours, and the first direct heartbeat ends the routes.
The price is that a backhaul which fails only toward the field gets none. Steady traffic is unchanged: 19.73 and 7.10 kbit/s for a collector before, and 19.74 and 7.09 after.

Peers reach each other through both gateways of a pair, which would double a datagram at each hop. The simulator had hidden that, since it delivered peer traffic itself.

## What each change gained

Each row is `bench lost-backhaul --mode simulate`, by the first definition. The times are percentiles of the outages that the control run restores.

| seeds | change | late | p50 | p75 | p90 |
| --- | --- | --- | --- | --- | --- |
| 100 to 111 | The whole substation is paced as 32 kbit/s | 8.4% | | | |
| | **Paced by its busiest exit, and a silent controller on a route is polled again** | 2.7% | 2.6 s | 5.9 s | 12.7 s |
| | That, with a copy of each urgent report through a second peer | 4.0% | 2.6 | 6.9 | 15.5 |
| | That, with **no second route** for commands | 2.8% | 2.7 | 6.9 | 13.3 |
| 88100 to 88105 | As chosen above | 13.4% | 3.2 | 19.7 | never |
| | Twice the budget | 15.6% | 3.3 | 20.1 | never |
| | No deferral of routine reports | 13.4% | 3.2 | 23.1 | never |
| | **A higher priority for polls that extend a route** | 12.3% | 2.9 | 10.4 | never |

The guess was that redundancy would matter most, at a loss of 5% on each hop. It gained nothing: the waits came from polls that the leader held back.
The variants that lost were changes of one line, and were not committed.

## The measure changed after a miss

The first definition counted all load that the control supplied within 30 s of its trip. On real processes, seeds 88100 to 88105 gave 13.5%, against a target of 10%, and 13.4% in simulation.
In the worst of them, part of that load had a fault of its own seconds later: the control supplied it for a moment, and both runs left it dead.
The measure now counts only load that the control still supplies after those 30 s.

| runs | first definition | present one |
| --- | --- | --- |
| 24 simulated, from seed 55100 | 5.0% | 0.6% |
| 6 simulated, from 88100 | 12.3% | 4.8% |
| 6 real, from 55100, through two gateways | not measured | 1.9% and 2.6% for each three; the worst run had 9.7% |

One sparse network gave 10.0% in 12 storms by the first definition, before the last change. No ordinary network was measured.

## What remains

- The loss is noticed after 4 s, and routes grow by a hop a second. Meanwhile the leader isolates around the silent controllers, which costs needless operations.
- A recovering replica polls the witnesses only directly.

# Restoring while a replica half fails

## Problem

At `238b796`, on separate machines, a leader that kept its peers and lost the field went on leading: p99 `restore_s` was 72 s.
With every disk at 50 IOPS it was 70 s, with 1,542 expired commands and six elections, and at 20 IOPS nothing closed.

## The field link: hand over, or route through a follower

Both need the same detector. A leader cannot tell its own broken link from a silent field, so every replica polls the same
controller, and only a probe that one gets answered and another does not counts (`internal/replica/linkscore`).
Counting the statuses that arrive through followers was not built: it depends on the controllers' retry rule, and most heartbeats are not retried.

`b799b57` has both ways, and `713c1dc` removes the route. These are 24 simulated storms each (300 feeders, 80 faults in 2 min, the field lost for 70 s).

| failure | hand over: p50 / p99 | route: p50 / p99 |
| --- | --- | --- |
| both ways | 0.86 / 2.74 | 0.87 / 2.67 |
| 80% loss | 0.86 / 2.74 | 0.87 / 2.63 |
| both ways, 80 ms between replicas | 0.94 / 3.05 | 1.00 / 3.15 |
| both ways, 200 ms syncs | 1.09 / 4.03 | 1.10 / 3.96 |

Each way switched 24 times in its 24 storms, and no run had a violation. The handover runs of the last row ended with 347 kW stranded, which was not traced.
The tails differ by about 0.1 s either way. The route costs a hop on every exchange while the failure lasts, needs a second send path and a reset of the
silence timeouts, and as built sent five times the probes. A handover is an ordinary failover, so it was kept.

On a quiet network, the handover took 0.7 to 0.9 s with 60 feeders, 1.2 to 1.9 s with 2, and 4.5 to 6.0 s with 12 behind 19.2 kbit/s, where the probes are paced.

What was wrong at first:

- Any reply counted as the answer to a probe, so the replica that polled most looked best after an outage. Together with followers that
  ignored requests, that gave 3 needless handovers and 32 changes of verdict in 700 fuzz seeds with no such failure. With replies matched by their stamp, 900 seeds gave none.
- A link that had just been cleared was condemned again by its old failures. Clearing now needs a margin.
- The fuzzer found a leader 0.43 s from a healthy majority, which kept a plan from being seen as applied. Distance now causes a handover too.

## Slow disks

The event loop waited for each sync, so heartbeats, statuses and commands waited too. The log now uses Raft's asynchronous writes, with one difference:
entries count as stable in memory at once, and only votes and acknowledgements wait. So a leader applies what its followers have saved, even if its own disk hangs.
A handover for a slow disk was therefore not needed.

The fuzzer and the tests found three ways for an election to fail on slow disks: a retry before the votes were saved, an estimate
of that time from replicas that could not vote, and a notice of a higher term that waited for the disk and was dropped.

With 500 ms syncs for 70 of 150 s, 2.4% to 3.6% of queried states were unknown, because the newest status was ahead of the log. Answering the logged position
while its last sample is under 5 s old gave 0.3%. The field format changed between those runs too.

## Power cuts

| change | first close after the restart |
| --- | --- |
| neither | about 6 s (`238b796`) |
| all replicas return with their data, which counts as proved | 1.0 to 1.6 s |
| a bare majority, waiting from the election | 4.9 to 5.6 s |
| a bare majority, waiting from the voter's restart | 4.1 to 4.5 s |

The first gives up the wait for forgotten commands when a majority of disks is old and no early witness shows it. That was already outside the guarantees.

The first run of a bare majority on separate machines had 968 violations. Every tie was in doubt, so each question to the estimator walked the whole utility,
and the leader stalled for minutes. The fuzzer's networks are too small to show that. Two weaker limits on the walk (a tie joins if either side has any loss; if both have) still left the
simulation unfinished after 25 s, the second with sections of 400 segments. Such a tie now joins its sides only if both have a loss that it has not reported.

## Results

At `a3509fc`, with `fenmark bench WORKLOAD --runs 6 --seed 8101`: 12,000 controllers on real processes, each run on its own 4-core virtual machine.
No run had a violation or stranded load. The machines' processors can differ by a factor of 2.

| workload | pooled p50 / p99 | worst run's p99 | new leader after | first close after | target |
| --- | --- | --- | --- | --- | --- |
| `peak` | 0.84 / 2.04 | 2.16 | none | | |
| `field-down` | 0.85 / 2.29 | 2.60 | 0.78 to 0.84 | 0.84 to 0.96 | met |
| `field-in` | 0.84 / 2.18 | 2.63 | 0.79 to 0.83 | | met |
| `field-out` | 0.85 / 2.40 | 2.90 | 0.97 to 1.14 | 1.06 to 1.24 | met |
| `field-lossy` | 0.85 / 2.28 | 2.66 | 0.85 to 1.04 | | met |
| `sync-200` | 1.19 / 3.35 | 3.58 | none | | met |
| `sync-500` | 1.71 / 6.38 | 7.60 | none | | met |
| `distant-replicas` | 1.01 / 2.53 | 3.00 | none | | **missed**: 0.49 s worse, against 0.4 |
| `power-all` | 0.87 / 3.46 | 4.15 | 0.81 to 1.46 | 0.96 to 1.62 | met |
| `power-majority` | 0.87 / 6.72 | 15.16 | 1.52 to 1.93 | 4.05 to 4.51 | met |

In `field-in` and `field-lossy` the old leader still gets some closes through, so the first close says nothing there.
Distance adds 0.17 s at the median, which is two commits in series. At `6bfc5a7`, before the planner made early cuts, it added 0.10 s, and 0.43 s to p99.

The same 60 runs at `6bfc5a7` had two violations of promise 4 (`field-lossy` seed 8103 and `sync-200` seed 8102): a plan was seen as applied more than 5 s late.
Their traces were not kept, so the cause is unknown, and no fix is known to have removed it.

Each row was also run once on five separate virtual machines, with the failure made in the network, the disk or the power (storm seed 71; `e8f3494` with background
log records, and `a3509fc` for the last row). None had a violation.

| failure | p50 / p99 | first close of the new leader |
| --- | --- | --- |
| none | 0.80 / 3.22 | |
| field lost both ways | 0.80 / 3.47 | 0.98 |
| inbound only | 0.79 / 2.83 | 1.23 |
| outbound only | 0.81 / 2.41 | 1.31 |
| 80% loss | 0.80 / 2.77 | 1.08 |
| 50 IOPS | 1.08 / 4.18 | no election; 5 commands expired, against 4 with no failure |
| 20 IOPS | 1.51 / 5.65 | no election; 9 expired |
| 80 ms round trip | 0.89 / 3.13 | no election |
| power to all | 0.80 / 3.14 | 1.64 after the launcher's start |
| power to a bare majority | 0.86 / 6.61 | 4.52 after the launcher's start |

## Open

Of 20,000 fuzz seeds with one fault and these failures mixed with others, 5 failed. One is the rollback that nobody can see. Two need no replica failure.
Two isolate late while a partial failure adds to a field failure: 3.03 s with stuck switches, 500 ms syncs and 0.1 s delays, and 5.5 s with a dead controller, a delayed radio and a leader that cannot send.

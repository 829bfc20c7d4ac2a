# Zones and ordinary laterals

**Problem.** The estimator treated each fuse as a silent switch. So a feeder with 30 fuses had 30 segments with no report, every local grant
was withheld, and the leader polled and replanned for evidence that could never arrive.

**Choice.** `internal/zone` defines a zone as the segments that closed switches with no controller join. Grants name the peers around a zone, and are
reissued after a mark. An *ordinary lateral* lies behind a fuse, and has no controller and no tie, so its only supply is its *anchor*. The estimator omits those:
a lateral's supply follows from its anchor and its marks, and its verdict from the restrictions that are logged against it. Any other segment
behind a fuse keeps the general rules. No position is inferred for a switch with no controller.

| Option, judged on paper | Why it lost |
| --- | --- |
| Contract each zone to one segment of a second model | Marks change zones, so every mark would be a model change, with a migration of events and findings. |
| Make zones the estimator's nodes | Its outage counts are per segment side, and a mark in an outage would renumber them. Cumulative counters suit this better. |
| One virtual fuse for all the laterals of a segment | It keeps a silent switch on every segment, which is the cost. |

**Measurements.** A storm of 100 faults in 2 minutes on 100 feeders with 800 controllers, 2 seeds, in the simulator. CPU is the profile's samples under
`internal/supervisor`, on a shared machine, so allow 15%.

| | no fuses | 30 fuses for each feeder |
| --- | --- | --- |
| Third release: CPU (estimator) | 5.4 s (3.0 s) | 30.2 s (24.3 s) |
| Laterals omitted from the estimator | 7.1 s (3.8 s) | 14.2 s (6.8 s) |
| And from periodic planning and anchor checks | 6.2 s (3.4 s) | 10.5 s (4.5 s) |
| Third release: restoration p50, p99 | | 0.99 s, 17.7 s, and 5 violations |
| With zones | 0.85 s | 0.86 s, 2.0 s, and none |

**Open.** The remaining 70% is linear in the segments, which the fuses multiply by 4.75: the load flow of `limits`, the planner's network, and one log record for each
dead segment. The next step is to fold a lateral's load into its anchor in `limits` and `plan`, and keep only its worst voltage drop and its ratings.

**An exit can end at a fuse.** See [the bug](bugs/exit-into-lateral-clears-trunk.md): omitting laterals must not omit that they can clear current.

**Tags.** A mark says that a fuse is open, but the crew under a tag may not have made it. So a tag blocks its zone across a `fuse` until its own holder
attests the fuse, and a later mark ends that. A recloser with no controller keeps the earlier rule, since deployments rely on it.

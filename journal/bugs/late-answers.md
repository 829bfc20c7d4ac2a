# Plans shown late or as failed, and versions that fell

## Problem

At f8f7e5e, `fenmark fuzz` broke promise 4 in 4 of 110,000 seeds from 81000001. Earlier sweeps had also broken promise 7.
The causes below have shrunk cases under `internal/check/fuzz/testdata/regressions`.

## Causes and changes

| cause | change | commit |
| --- | --- | --- |
| A grant or a person made a plan's last move as it failed, or a silent controller reported its close afterwards. | A later event can make a failed plan applied. This replaced three waits, each of which only narrowed one race. | 6236443 |
| With 0.1 s between replicas, two candidates split the vote for 5 s. | The lowest index retries first. | 60ad3d8 |
| A voter that heard only a slow disk waited for it. | Fast disks announce themselves too. | 60ad3d8 |
| Two of five replicas were suspended together, and vouched for each other's clocks. | A rejoin that no recovered majority proved makes older statuses unknown. | 60ad3d8 |
| A repaired field link counted as impaired for 14 s, so a distant leader could not hand back. | Probes run faster while a link recovers. | ff2c3ac |
| The index fell after a rollback that nobody saw. | An answer's version is the term plus the index, and an unproved join skips at least 2^19 terms. | 126f931 |

From 126f931 on, with other changes in between, 380,000 seeds from 81110001 broke neither promise. The changes were not measured one by one.

## Late joins

`--only` removes features and makes none more likely. A temporary build therefore drew each replica feature, `clocks`, `storm`, `late-datagrams`, `timing`
and `coherence` with probability 0.7. At 126f931, 2 of its 10,000 seeds from 5100001 broke promise 4. In both, a replica joined unproved after a majority had joined.
The terms that it skipped forced a second election, over slow disks or links.

Two options were dropped on paper. Adopting a peer's skipped term could reuse a term that a second rollback had erased. Following a live leader with no skip
could support a leader that a forgotten term had deposed. The replica now waits up to 2 s for a proof while a majority can vote without it, which changes no safety rule.
Each shrunk case failed under 4 of 20 simulation seeds before c556011, and under none after it. Of the first 3,000 seeds, 1 still breaks promise 4, against 2: the unshrunk 5101115.

## Narrow collectors

One of six real `collector-19` runs at ac84c17 showed a plan late. At 126f931, `fenmark bench collector-19 --mode simulate --runs 12 --seed 310001` had no violation.
Over its 6,058 applied plans, the time from the last move or amendment to `applied` had a median of 0.28 s and a p99 of 1.2 s. Four took over 2.7 s: three ended with
a radio outage, and one was amended back to earlier steps. Nothing was changed, and the real runs were not repeated.

## Open

Seed 81220685 fails as `oscillation`. Three retests for one hidden fault go through the same tie, which closes four times. The search ends, but the second retest
covers segments that other line tests could reach.

What remains of seed 5101115 is a split vote after a restart of three of five replicas, with 500 ms syncs and 0.1 s links. The retry outlasts the wait of 2 s, so the
late join still forces another election, and the plan shows 3.1 s late.

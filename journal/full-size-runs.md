# Full-size runs before and after the work on the leader

## The questions for separate machines

One replica of the full fleet holds over 6 GB and needs 8 cores of its own, and the field needs about 15 GB and 32 cores. So one 32-core machine cannot answer these.
The smallest set that can is ten machines of 8 cores for each run: five replicas, a client, and four for the field.

1. Where does the time of `hurricane-full` go in the release, `ec8eac45`? It last ran at `0218cacd`.
2. What did the safety fixes up to `8cbb2449` cost at that size, and what are the leader's profiles in `hurricane-full` and `grid-return` there?
3. After the changes: which targets are met, what is the next bottleneck, and does the auditor find a broken promise?
4. `grid-return` opened far fewer breakers at `8cbb2449` than in its last run. Is that the machines, or the code? The release then runs on the same ten.
5. After the later bug fixes, do `hurricane-full` and `grid-return` still keep the promises of safety, at what cost in speed, and why do plans show as applied late? That needs one run of each while a fix is still possible, and one on the final code.

## How they ran

Each column is one run of `fenmark bench hurricane-full --seed 4401 --gateways 1 --placement hosts.json`, or of `grid-return` with `--seed 4402 --tail 60s`. A CPU profile ran in each replica for a part of the time.
The machines were 8-core AMD EPYC virtual machines with 32 GiB and tunnelled traffic. **They lost much of their CPU time to other tenants, and no two runs had the same loss.**
For the runs at `42aafbcb` I kept the 20 of 26 machines that lost the least in a test of 20 s, which favours those runs. The tables give the loss.

Four of the seven completed runs are **void by the benchmark's rule**, since one event of the field was late: both at `dc681f36`, `hurricane-full` at `8cbb2449`, and `grid-return` at `42aafbcb`.
Their figures come from `audit`, or from a build whose `merge` reports on such a run too. `42aafbcb` lacks the last fixes, among them that of [an unsafe open](bugs/open-in-first-dead-time-under-overload.md).

## The hurricane, beside its limit

[The earlier tables](where-the-time-goes.md#beside-the-limit) say how each limit was counted. Both of these runs are valid and audited.

| | `ec8eac45` | `42aafbcb` | limit | target |
| --- | --- | --- | --- | --- |
| start to ready | 78 s | 73 s | about 15 s | |
| `restore_s` p50 / p90 / p99 | 21.8 / 43.2 / 692 s | 22.5 / 44.9 / 693 s | p50 11.6, p99 33.7 s | |
| avoidable customer-minutes | 4.3% | 3.9% | | 3% |
| stranded, of which undecidable | 496, 427 MW | 396, 328 MW | | |
| first close after the site's loss | 2.6 s, with two replicas lost | **2.0 s**, with one | 0.3 s | 0.6 s |
| needless elections | 1 | 0 | 0 | 0 |
| a query's p50 / p99 at the peak, before the loss | 81 / 391 ms | 25 / 221 ms | 14 to 26 ms | |
| a query's p99 in the whole run | 566 ms | **198 ms** | 26 ms | 50 ms |
| a console's longest gap | 60 s | 31 s | | |
| the leader's longest turn | 1,043 ms | 821 ms | | 50 ms |
| the leader's mean cores; memory | 3.3; 8.7 GiB | 3.6; **7.2 GiB** | 4.5 GiB | 6 GiB |
| violations: safety; plans late; time limits; refused queries | 0; 124; 549; 1 | 0; 33; 527; 0 | | |
| merge and audit, on 8 cores | 294 s | 228 s | | |
| the leader's machine: CPU time lost in a phase | 2 to 16% | 7 to 34% | | |

| phase: half / 90% / the last | `ec8eac45` | `42aafbcb` | why the last was last |
| --- | --- | --- | --- |
| replicas that answer | 23 / 45 / 45 s | 20 / 55 / 55 s | Probably a slower machine, since each loads the same file. |
| controllers with a grant | 35 / 47 / 78 s | 31 / 44 / 73 s | The earlier runs traced it to narrowband collectors. |
| plans applied in the build-up | 381 / 526 / 596 s | 375 / 480 / 600 s | The faults come until 420 s, and a search takes minutes. |
| restorations, from the trip | 22 / 43 / 827 s | 23 / 45 / 827 s | Never restored. Of the slowest 1%, 85 and 72 lie beside a hidden fault. |

| the leader's loop in %: `ec8eac45`, `42aafbcb` | to 600 s | to 852 s | to 862 s | to 1,200 s | to 1,440 s |
| --- | --- | --- | --- | --- | --- |
| deciding and reading, with the waits for workers | 77, 77 | 85, 86 | 71, 93 | 84, 86 | 83, 86 |
| statuses, peers and requests | 10, 4 | 5, 5 | 5, 2 | 7, 5 | 7, 5 |
| sending | 0.8, 0.8 | 0.8, 0.5 | 0.4, 0.4 | 0.4, 0.5 | 0.4, 0.5 |
| waiting for a commit | 7, 7 | 8, 9 | 4, 4 | 9, 9 | 9, 8 |
| waiting for input | 6, 11 | 1, 0 | 19, 1 | 0, 0 | 1, 0 |
| writing the log, beside it | 7, 6 | 8, 4 | 1, 2 | 3, 4 | 2, 4 |

At `42aafbcb` the leader's machine computed for 51 to 61% of the time and sent 81 to 98 Mbit/s. The followers' computed for 33 to 50%, and the field's for 27 to 35%. None waited 1% of the time for its disk.

**The hurricane gained little.** Restoration is set by reclosing, travel and missing evidence, and its p50 is 0.7 s worse, which was not traced.

## The return of a grid

The release never became ready with this seed, in three attempts of 8 to 10 minutes. One had a machine that lost most of its CPU time. In the others a few controllers stayed without a grant, under [narrowband collectors](bugs/narrow-collector-unmeasured.md).
So the first column is `8cbb2449`, which has this release's safety fixes and none of the speed work, and question 4 has no answer. A second start of that commit, with a better machine for its first leader, had 6,320 operations by 60 s.

| | `8cbb2449` | `42aafbcb` | limit | target |
| --- | --- | --- | --- | --- |
| breakers that could open and never did; 502 more are stuck | 20,640 | 0 | 0 | 0 |
| from the loss until a breaker is open: half / 90% / 99% / the last | 28 / not read / 53 / 54 s, of those that opened | 12.3 / 15.7 / 18.4 / **53.8 s** | about 7 s | 15 s; all within 60 s |
| needless elections | 13 | 0 | 0 | 0 |
| queries refused: the first minute; the run | 75%; 37% | 0.0%; 0.02% | 0 | 5% |
| a query's p50 / p99 | 240 / 914 ms | 27 / 107 ms | | |
| time until the slowest block is current | 70 s | 20 s | | 20 s |
| `restore_s` p50 / p90 / p99 | 14.8 / 62.5 / 154 s | 9.2 / 26.2 / 40.0 s | p99 15 s | |
| safety violations, all of ratings at a source's return | **698** | 0 | | 0 |
| plans late; time limits | over 1,000 each | **797; 8** | | 0 |
| states of operable switches that were unknown | over the limit | **17%** | | 5% |
| stranded | 33 MW | 18 MW | | 0 |
| the leader's longest turn; cores; memory | 4.4 s; 3.9; 11.2 GiB | 0.84 s; 3.7; 8.4 GiB | | |
| the loop: computing; sending; waiting for a commit; for input | 95; 0.5; 3; 1% | 93; 0.4; 6; 0.3% | | |
| merge and audit | 364 s on a shared machine | 628 s on 8 cores | | |
| the replicas' machines: CPU time lost in the first minute | 14 to 55% | 0 to 35%, and 10% at the leader | | |

The second run is void because a stop of controllers began 0.63 s late, against a limit of 0.5 s. The last 1% of the breakers took 35 s of the 54, and were not traced.
Customer-minutes rose from 244 to 295 million, since the feeders now wait for their allowances, where they had returned uncontrolled. The avoidable ones rose from 1.4 to 2.9%.

## The runs in between

At `dc681f36`, the machines of the hurricane's leaders lost 38 and 43% of their CPU time in most phases. It had no needless election, but a p50 of 27.7 s, 970 late plans, and a first close after 4.4 s.
**That overload showed two unsafe opens,** which the opening of breakers first had made possible, and which no smaller run had shown. `grid-return` had one needless election there, and no safety violation.
The void hurricane at `8cbb2449` was used only for its profiles, so the cost of the safety fixes at that size is not known.

I first built that round of runs from the wrong commit, since a rebase had failed unnoticed. That gave the second start of `8cbb2449`.

## After the later bug fixes

These answer question 5, with the same seeds and one audited run each, on twenty machines that nobody selected.

| `hurricane-full`, both valid | `4c1726a6` | `2cc3aac0` |
| --- | --- | --- |
| CPU time lost by the replicas' machines | 0 to 34% | 9 to 28% |
| replicas lost with the leader's site | 1 | 2 |
| `restore_s` p50 / p90 / p99 | 21.6 / 45.4 / 693 s | 21.8 / 45.7 / 692 s |
| violations: safety; plans late; time limits | 0; 0; 475 | 0; 3; 499 |
| first close after the site's loss; needless elections | 2.0 s; 0 | 2.0 s; 0 |
| a query's p50 at the peak; its p99 in the run | 17; 83 ms | 25; 117 ms |
| the leader's cores; memory; longest turn | 3.8; 7.0 GiB; 491 ms | 3.8; 7.4 GiB; 653 ms |
| the loop at the peak: computing; waiting for a commit; idle | 83; 11; 3% | 85; 11; 0% |
| controllers with a grant: half / 90% / all | 60 / 73 / 102 s | 87 / 104 / 138 s |

Every missed limit is a segment that was never restored, on 41 and 43 feeders.

[The manual](../docs/performance.md#the-full-fleet) has both runs of `grid-return`. The replicas' machines lost 1 to 19% of their CPU time at `4c1726a6`, and 7 to 22% at `2cc3aac0`.
The second is void, since a field machine that lost 24% began events late. Its figures come from a build whose `merge` reports on such a run too. **It is much worse, and one run cannot tell the machines from the code.**

- At `4c1726a6`, 122 of the 235 late plans lay behind fast collectors, which led to [a fix](bugs/longer-plans-of-a-lost-grid-apply-late.md). The second run does not confirm its gain.
- At `2cc3aac0`, the audit lists the first 1,000 late plans, all from 20 to 40 s. 958 lie behind collectors of 19.2 kbit/s, 982 have one step, and they took 6.5 s at the median and 10 s at most.
- **A stale answer.** `f19211-cb` opened at 13.89 s, and its plan showed as applied at 16.41 s. The leader still called it closed in an answer at 19.08 s. An early result leaves the switch's record closed, which may be the cause.
- **An allowance.** The close of `f23720-tie2` left 34,543.8 kW connected, against 34,543.0.
- Three breakers never opened. None of these is traced, or has a test.

## What stands in the way

- **The loop is never idle, even after the last fault.** In a profile of the quiet end, planning has 27% of its CPU time, and long reads 21%, mostly the load flows of feeders' views. At the peak those reads have 29%.
- **The first close.** The election took 0.25 s. The new leader's next turns took 637, 295 and 578 ms, and the first was in the judge, which examines every restricted segment before it logs an event. Deferring that could miss an input, and was not tried.
- **A query's p99** is 198 ms, against 12 ms on idle machines with no controllers. A query still waits for the lock while its replica takes in reports and applies entries, and for the other tenants. Their shares were not measured apart.
- **Memory.** Each lateral still has a record in three copies of the state, and the collector adds 40% ([sizes](replica-size.md)).
- **The breakers.** Half open 5 s after the limit, while the loop is saturated. [The model](breakers-first.md) gives 10.4 s for 97% on a quiet machine, and 17.6 s on one a third as fast.
- **The blackout** is bound by [the number of steps for each fault](dividing-the-leader.md#what-stands-in-the-way). The draft by region is still not built.

# Finding hidden faults

## Problem

The first full-size storm had `restore_s` p50 0.70 s and p99 3.35 s. Nearly every slow sample was behind a
failed line test: 66 of its 400 faults fell on a dead section, and others were masked. The search opened the
middle switch of the failed set and closed onto one half, at about 0.72 s a halving.

## Options

`simulate` of 400 faults in 2 minutes on 1,500 feeders, with radio outages; samples pooled over 8 storms
(first five rows) or 12. Each row includes the ones above it unless it says otherwise. Differences in p99
under about 0.2 s are noise.

| Change | p50 | p99 | Over 1.5 s | Operations | Failed tests |
| --- | --- | --- | --- | --- | --- |
| Halving, one close at a time (d8ceaf7) | 0.710 | 3.24 | 4.58% | 1,781 | 69 |
| Overlapped closes, still 2 sections | 0.705 | 2.94 | 3.89% | 1,764 | 64 |
| 6 sections | 0.705 | 2.40 | 3.90% | 1,809 | 50 |
| Opens and closes never overlap in a section (a safety fix) | 0.705 | 2.45 | 4.14% | 1,796 | 57 |
| 12 sections | 0.708 | 2.36 | 4.47% | 1,862 | 53 |
| 8 sections, on 12 storms | 0.704 | 2.27 | 4.26% | 1,834 | 53 |
| Poll backoff, 400 ms silence timeout | 0.707 | 2.38 | 4.45% | 1,831 | 54 |
| One transfer at a time | 0.705 | 2.43 | 4.50% | 1,837 | 53 |
| One reply to the copies of a command | 0.707 | 2.26 | 4.18% | 1,837 | 53 |
| From there, alone: later reports of voltage return (not kept) | 0.707 | 2.27 | 4.37% | 1,833 | 54 |
| From there, alone: 16 sections | 0.708 | 2.22 | 4.22% | 1,890 | 47 |
| From there, alone: copies 10 ms apart, 6 ms stagger | 0.687 | 2.18 | 3.50% | 1,838 | 53 |

The choice is 12 sections, copies 10 ms apart, and a 10 ms stagger, which leaves room for scheduling jitter.
I expected the collector's queue to matter; the three changes aimed at it moved nothing beyond noise.

## How the closes overlap

All closes of a chain are released together. Two consecutive switches saw their shared section lose voltage
at the same instant, so each one's "dead for" time relates their clocks to a millisecond, and the leader can
stagger their starts. A switch that ends its travel with both sides dead stays open. So timing affects only
speed, and each switch tests exactly its own section.

## Cutting before the first close

I expected this to be the way to 1.5 s: the first cascade then locates the fault, which removes a round. Commit 8792b78 holds it, behind
`PRECUT_MIN` (the least pickup, in segments), `PRECUT_SIZE` (the largest section) and `PRECUT_AGE_MS`; 6246c97 removes it.
`fenmark bench peak --mode simulate --seed 101 --runs 20`, pooled, on top of the [other changes](radio-pacing.md#the-waits-between-rounds):

| Which pickups are cut | p50 | p99 | Worst run's p99 | Over 1.5 s | Operations |
| --- | --- | --- | --- | --- | --- |
| **Those dead for 6 s, from 4 segments, into pairs** | 0.691 | 2.02 | 2.52 | 3.68% | 1,887 |
| All from 12 segments, into pairs | 0.815 | 1.93 | 2.24 | 3.92% | 3,069 |
| All, at every switch | 1.046 | 2.32 | 3.47 | 9.09% | 6,048 |

Cutting the large pickups buys 0.1 s at p99 for 63% more operations, and misses the median's target in the worst run (0.877). Cutting all loses everywhere. Each cut
takes two commands with their copies, results and acknowledgements, and a cascade waits for the slowest of its read-backs.

Cuts cannot be aimed at a fresh outage either. In nine storms, the share of samples that waited over 1.2 s behind a hidden fault was:

| Predictor | Lowest class | Highest class |
| --- | --- | --- |
| Size of the outage | 1.2% (1 or 2 segments) | 5 to 7% (18 or more) |
| Trips within two ties in the last 10 s | 1.6% (none) | 8.7% (8 or more) |
| Trips anywhere in the last 3 s | 3.0% (under 5) | 6.6% (30 or more) |

A cut costs about 0.25 s and saves about 0.6 s, so it needs a risk of about 40% to pay on average. Only a pickup that has lain dead through part of a storm, usually behind
a failed collector, comes near that. Alone, cutting those took `burst` from 2.84 to 2.77 s at p99 and from 1.99 to 1.90 s at p97, for 1.4% more operations, and did nothing on `slow-mesh`.
At 3 s of age it also caught ordinary restorations on the slow mesh, and delayed them. The product (`exposure.go`) also requires faults
elsewhere since the loss of supply, so that a pickup after a repair on a calm day is not cut.

The number of sections was measured again. 24 gave 2.05 on `peak` and 2.55 on `burst`, against 2.02 and 2.36 with 12. On a later base, 8 gave 2.13 and 2.42, against 2.08 and 2.47. 12 stays.

## Which source feeds each section

Nearly half of the samples near p99 lay beyond the faulted section of the second round's cascade, and needed a third round from another tie. The planner minimized the longest chain of closes, and
counted a released close as done, so it often chained a section behind an untested one although a tie could have fed it. Commit 20c78a5 has these variants behind environment variables.
Each row pools 96 simulated storms, seeds 1001 to 1096, which resolves about 0.03 s in the mean of the slowest 3% (clipped at 4 s).

| `peak`; each row by itself on its base | base | p99 | slowest 3% | over 2 s | operations |
| --- | --- | --- | --- | --- | --- |
| 1. none | | 2.08 | 1.978 | 1.16% | 1,943 |
| **2. A released close wakes the plans that it supplies (`WAKE`)** | 1 | 2.09 | 1.969 | 1.16% | 1,943 |
| **3. Closes above each segment, summed, with those under way (`SUM`)** | 2 | 1.99 | 1.921 | 0.97% | 1,945 |
| 4. Silence after 2 round trips on a fast link | 2 | 2.05 | 1.977 | 1.10% | 1,989 |
| 5. 18 sections | 2 | 2.07 | 1.994 | 1.10% | 1,973 |
| 6. A cascade's margin at 60% of a round trip | 2 | 2.11 | 2.005 | 1.27% | 1,942 |
| 7. Plan as if the opens under way were done (`FULL`) | 3 | 2.05 | 1.989 | 1.07% | 1,973 |
| 8. A margin of 105% | 7 | 2.06 | 1.994 | 1.11% | 1,974 |
| 9. Silent controllers polled every 100 ms | 7 | 2.03 | 1.979 | 1.06% | 1,975 |
| **10. Advance cuts into sections of 4, not 2** | 3 | 1.98 | 1.912 | 0.96% | 1,932 |
| 11. Into sections of 7 | 3 | 1.95 | 1.910 | 0.92% | 1,928 |
| 12. No advance cuts | 3 | 2.00 | 1.938 | 1.00% | 1,928 |

Only row 3 is a clear gain. Row 2 removes a wait of 100 ms that I saw in a log, and rows 10 and 11 save operations. The sum without the closes under way gained nothing (32 storms).
On `burst`, the three together took p99 from 2.51 to 2.42.

At b061542, on seeds 2001 to 2096, which played no part in the choice, no run had a violation. One `slow-mesh` run ended with load stranded; I did not trace it.

| workload | p50 | pooled p99 | runs within the p99 target | worst run |
| --- | --- | --- | --- | --- |
| `peak` | 0.694 | 1.95 | 0 of 96; 59 under 2 s | 3.56 |
| `leader-kill` | 0.696 | 1.98 | 55 | 2.63 |
| `burst` | 0.700 | 2.42 | 65 | 3.88 |
| `slow-mesh` | 1.375 | 5.54 | 22 | 7.21 |

## Cuts that land just after the test

I had estimated cuts armed in advance at 0.1 s. They can do better, since an isolating open aborts if the line is live when its contacts would part. Once a close reports that it has
started, the leader schedules the cuts of its pickup so that they part just after its line test. If the test passes they abort, and otherwise they are read back together with the failure.
Commit 3ce243c has the prototype. `peak`, 96 simulated storms from seed 5001:

| cuts, for pickups of 6 segments or more | p99 | slowest 3% | over 1.5 s | over 2 s |
| --- | --- | --- | --- | --- |
| **none** | 1.87 | 1.876 | 3.18% | 0.83% |
| 20 ms after the test (`ARM_LEAD=80`) | 1.79 | 1.755 | 1.92% | 0.64% |
| the same, with 20 sections | 1.81 | 1.788 | 2.13% | 0.67% |
| the same with 12, and no cuts of long-dead pickups | 1.81 | 1.769 | 1.96% | 0.66% |
| that, 80 ms after the test | 1.84 | 1.793 | 2.14% | 0.71% |

On `burst` they took p99 from 2.29 to 2.22, and on `slow-mesh` from 5.26 to 5.25 (64 storms each).

A failed round became about 0.2 s shorter, but p99 lies among the samples that need a third round. I removed the prototype. The 20 ms rest on two switches sensing one loss of voltage at
the same instant. With more skew than that, a cut precedes the test unnoticed, and the next close repeats it. A margin that needs only the leader's proved bounds is about 80 ms, which leaves 0.03 s at p99,
for up to 11 aborted operations on every large pickup.

Reading its logs found one fault that stays fixed: after a supply had failed during a close, the next chain of closes did not overlap, which cost 0.45 s.
Polling the upstream switches at once after a collector's return, later second polls, and a poll share of 60% each gained nothing (64 storms).

## Why p99 stays near 2 s

`peak`, seeds 201 to 220, before the changes of the previous section. The first three rows are samples that were never blocked.

| Failed rounds on the feeder during the wait | Share of samples | Median | Over 1.5 s | Over 2 s |
| --- | --- | --- | --- | --- |
| none | 92.6% | 0.69 | 0.81% | 0.14% |
| one | 2.1% | 1.58 | 1.46% | 0.17% |
| two or more | 0.4% | 2.34 | 0.42% | 0.41% |
| any number, after a blocked spell | 5.0% | | 0.82% | 0.34% |

One failed round cannot beat the failed close (0.65 s), the opens (0.2 s) and one more close (0.55 s): 1.4 s. Sections beyond the fault need another close.
The samples with no failed test, and those after a blocked spell, already exceed the 1% that a p99 of 1.5 s allows. With 20 times the collector bandwidth, p99 was still 1.96 against 2.17.

Not built, with my estimates:

| Design | Why not |
| --- | --- |
| Every dead switch opens under its grant | It avoids the commands' delay, but not the closes' traffic or the tripled operations, and each radio failure would leave a switch open. Later [built for every third switch](sectionalizing.md), it was the largest gain. |
| One command that opens and recloses | The first close must still await one read-back, or it could repeat the failed test. About 0.08 s, and two epochs in one command. |
| Searching from several ties | The planner already does, since it prefers fewer consecutive closes. |
| A shorter expiry, for a close whose controller has just gone silent | It would cut such waits from about 3.5 to 2.4 s, which is still above p99, and expire more commands in a failover. |

## The rule against repeating a test

Every repeat that the auditor found came from not knowing which segments a test had reached.

| Cause | Change |
| --- | --- |
| An open landed while the close was in its mechanism | An open and a close never overlap in one dead section. |
| A silent switch had carried out an open, or a silent recloser had tripped | The log keeps the certainly tested set apart from the possibly tested one. |
| A later cascaded close was counted as closed during the test | Only closes with an earlier epoch count. |
| A waiting cascaded close was supplied from its load side | The other close waits. |
| A repair during the close erased the failure (my own fix for a stranded segment; 16 of 6,000 seeds) | Only a repair logged after the test could have run does. |

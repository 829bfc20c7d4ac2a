# Running the storms of an ordinary fleet to their end

`hurricane`, `derecho`, `ice-days`, `grid-loss` and `hurricane-peak` were defined, and none had run at full size. At `00eb89a0`, 100 s of CPU took
`hurricane` to 448 s of its 8,040, and `ice-days` to under 8 of its 72 hours. [baseline.md](baseline.md#the-third-baseline) has the results.
All times here are from a shared 32-core machine at load averages of 20 to 110, so only the counts are exact. [The targets](#the-targets) has the present figures.

## The cost was the leader's

The first guess was the harness: the plant, the radio, the trace or the auditor. It was wrong. The leader took 88% of the first profile, and the auditor needs
25 to 37 s for the 11,000 faults of `hurricane-peak`. The packed launcher ran that workload unchanged at the first attempt. So the plant, the radio and the auditor were left alone.

The leader polled its outages in three ways. Counters on each cause of a decision found them, on `hurricane --feeders 30 --seed 1`. Each row includes those above, and covers as much
of the storm as 30 to 40 s allowed.

| change | virtual seconds | decisions, about |
| --- | --- | --- |
| none | 1,336 | 8,800: 4,000 reviews, and 4,500 after the answer to a poll |
| Reviews and polls back off in an area that has not changed | 1,417 | 7,100: 1,300 reviews, and still 5,100 answers |
| A recloser is not polled in its dead time | 2,457 | 3,900 |

The backoff was expected to end the polls too, and did not. They came from reclosers in a sequence: such a switch is in doubt whatever it answers, so each answer caused the next poll.
Those polls had hidden that a controller did not report a failed shot until its next heartbeat. It now does so at once.

The backoff has a price. A change that wakes no area, such as the end of a cold load on the backup, is noticed after up to 16 s instead of 2. The end of a transfer's pause was
such a change, and one regression case failed until it got a timer. A search that found no transfer also wrote its pause to the log, for every segment of the area, every 5 s. That pause is now in memory.

Retries of a stuck switch woke their area, and every area that competes with it, and so reset the backoff every 16 s. The reviews of an old outage now stay slow through that:
85 decisions in ten retry intervals of a test, against 135.

The rest of the cost was the old estimator's failed sets and anchors, which its replacement removed. The profile is now flat. In the harness, only the client's list of all plans grew:
`ice-days` would have fetched up to 10,000 plans 52,000 times. A run now makes at most 2,000 such lists.

## Bugs that only the storms showed

| bug | how it showed |
| --- | --- |
| A doubtful segment with no sensor counted as dead. Dead, it was judged pending, and so counted as live again. | The leader's step never returned, in both `derecho` and `ice-days`, after a fuse-saving trip on a narrowband radio. No step now ends an outage that it started. |
| The failed test of a reclose has no epoch, so it matched "no pending command", and was never removed. | The next retest or transfer that interrupted the zone found a fault in it, and left 1.9 MW out. |
| A lateral's closed mark was kept for a failed test, and the test for the mark. | `ice-days` ended with tests that no list showed. A mark that precedes its tests is now dropped. |
| A run's report ignored lost sources. | Its customer-minutes were a third of the auditor's in `demo`. |

A first fix for the second bug checked live tests again on a timer. It changed nothing, and was removed.

## Ice-days

The crews visited only the places of real faults. A compressed storm on 12 feeders then ended with 106 dead segments and 107 lateral incidents, since nobody patrolled a wrong suspect or released a hold.
A blanket patrol of every zone would have ended those too, and proved nothing about the product. Instead the crews do what the list of outages says, every half hour in the last ten hours.
That is how the two bugs of failed tests were found: no list named them.

At first the full three days did not finish ([they now do](#three-days-of-ice)). With most feeders damaged, one virtual hour costs about 90 s of CPU, which projects to 45 minutes or more for a run. Half of that is planning. The retries of stuck
switches, each with a plan and often two blocks of reclosing, are the likely cause. So an outage that waits still costs CPU, and that is the next thing to remove.

With `--duration 4h`, at `90792478`, seeds 88001 to 88006 each ended with every switch normal, no restriction and no violation of safety. That form has the same 50 feeders and faults, but is too short to empty most batteries.
Two of the runs kept a reclosing blocked for over 10 s after a tag's release. In one such case of an earlier run, that was the block for the next close.

Memory does not return to its start. The leader's snapshot grew by 1.2 to 1.4 MB. In one run, the three replicas' live heap grew from about 6 to 45 MB, mostly Raft entries since the last snapshot, and
receipts and plans. Those are bounded by count, at 50,000, 10,000 and 10,000. No run has shown the plateau.

## What stays out, by cause

The violations of promise 6, one for each segment, and the stranded load of a mean run, at the baseline:

| | `hurricane` | `hurricane-peak` | `derecho` | `grid-loss` |
| --- | --- | --- | --- | --- |
| never restored | 92 | 127 | 81 | 7 |
| needs an untested close that Fenmark refuses | 30 | 78 | 70 | 0 |
| interrupted by a transfer or a retest, and not restored in time | 6 | 36 | 5 | 0 |
| restored late | 0 | 0 | 20 | 0 |
| stranded kW: undecidable, after a failed test that no switch can divide | 2,916 | 29,126 | 4,787 | 0 |
| stranded kW: needs an untested close | 382 | 3,115 | 336 | 0 |
| stranded kW: other | 560 | 5,136 | 2,074 | 202 |

Avoidable minutes were sorted by the cause that the leader states at the end, which need not be the cause throughout. This is one `derecho`, seed 86005, at `90792478`.

| cause | share of 90,782 minutes |
| --- | --- |
| unproved, and no switch with a line test can reach it | 61% |
| switching, in outages and transfers with at most 60 s avoidable | 15% |
| a failed test that no operable switch can divide | 13% |
| restored, but late | 3% |
| suspected of a fault, or joined to such a segment; limits | 8% |

One `hurricane`, before the fixes for failed tests, had 46% unproved, and 9% behind a recloser that could not be blocked. Much of the unproved load is undecidable, so promise 1 keeps it out.
A part is not: `late-sequence-leaves-zone-unproved` is a healthy zone that stays unproved after its radio returns. [dead-times.md](dead-times.md) has the later fixes.

## The causes in full-size storms

Four storms of each kind ran on 200 feeders at `806c5750`, from seed 431001. The leader's stated cause of each dead segment was sampled every 100 s. Each incident that broke promise 6 was then
traced, where possible by replaying only its feeders' events with the debug log.

| cause | incidents | segments | outcome |
| --- | --- | --- | --- |
| The backup's nearest recloser is silent, so it cannot be blocked | 5 | 41 | Stays: see below |
| An outage was taken for a person's | 4 | 36 | [Fixed](bugs/storm-outages-held-as-a-persons.md) |
| Suspects of a failed test got no retest, or the search ended early | 5 | 39 | [Fixed](bugs/laterals-stop-retests.md) in the two that were replayed. One had had two interruptions, which is the limit, and two were not traced. |
| A source was lost again in the middle of a return to normal | 1 | 8 | Stays. They waited 38 s, against 30. |
| Not reproduced | 1 | 1 | |

The undecidable load was 90% of the stranded load in `hurricane`, and 99% in `derecho`. All of it lay behind a failed line test.

**The silent recloser stays.** A close with no line test onto a hidden fault, and three recloses, make four energizations. The tie could open in the last dead time, but a lost command would then break promise 1.
Only a tie whose controller counts the shots and opens by itself could close here. That is a new kind of grant, and was not built. The recloser is out of reach, since a narrowband substation has no peer links.

### Before and after

These are 12 other seeds, from 434001 on 50 feeders, and for `grid-loss` from 435001 on 100. "Before" is `879d6049`, and "after" has the changes up to `42582887`, with all others between the two.
The fix for a silent substation was written after two of these hurricanes had shown it again.

| workload | | p50 | violations of promise 6 | runs with any | stranded kW that is not undecidable | avoidable |
| --- | --- | --- | --- | --- | --- | --- |
| `hurricane` | before | 27.7 | 31 | 5 | 205 | 1.55% |
| | after | 27.0 | 9 | 2 | 57 | 1.46% |
| `derecho` | before | 27.8 | 15 | 2 | 0 | 1.58% |
| | after | 27.2 | 4 | 1 | 0 | 1.53% |
| `grid-loss` | before | 8.4 | 10 | 1 | 201 | 0.70% |
| | after | 8.3 | 0 | 0 | 0 | 0.67% |

Three incidents remain. One has a silent recloser. In hurricane 434005, the count for `f36-b25` stays at `report_missing` although both narrowband controllers have reported. `f33-b27` of hurricane 434009 was not traced.

### Each design by itself

The first two rows are `derecho --feeders 40`, seeds 432001 to 432012. The others are `derecho --feeders 50`, seeds 434001 to 434008. A gain in seconds is the mean over the samples that both runs restored within 100 s.
`d60aa014` has the three that lost.

| design | gain | kept |
| --- | --- | --- |
| An untested close waits for a steady feeder only after a brief supply by command, and not after recloses | 0.54 s, and p50 from 22.4 to 21.7. Faults energized: 3.5 a run, against 3.4. | Yes |
| Pickups in a dead time beyond doubtful zones | 0.04 s: 12 of 3,576 samples gained over 2 s, and none lost | Yes |
| It waits only before a segment's last supply | 0.01 s more | No |
| A link is ruled out after 15 s even on a lossy collector | -0.06 s, which is noise | No |
| The load behind a fuse that is known to have blown counts as zero | 0.15% of the customer-minutes | No: a crew replaces a fuse with no admission |

Three more were bounded, by auditing the same traces again with one rule changed. The rise of the avoidable minutes bounds what a design could gain.

| design | bound |
| --- | --- |
| Knowing *every* blown fuse | 1.8 and 3.1% of the customer-minutes in two hurricanes, 3.2 and 3.6% in two derechos, and 0.9% in one ice storm. Each segment is searched alone, so the same capacity counts many times. The reports single out few fuses, hence the 0.15% above. |
| Moving a switch before its battery is empty | With no battery ever empty, 430 of one ice storm's 27 million minutes. No battery empties in the other storms. |
| A line test of a silent zone after a repair report | Nothing: only `ice-days` has repairs, and no half-hourly list of two such runs had the cause `fault_zone`. |

The first guess was that silent radios set the tail, as on the reference utility. Here they act through the recloser that cannot be blocked, which none of the three levers touches.

## Three days of ice

A full run now takes 17 to 23 minutes of one core, since [waiting outages](idle-outages.md) no longer cost CPU. Its profile is flat. Seeds 430001 and 430002 each ended with every switch normal and no restriction.
In the first, nine segments had waited for up to 31 h behind empty batteries. After the [fix of the retests](bugs/laterals-stop-retests.md) it has no violation, and its avoidable minutes fell from 3.3 to 1.3%.

**Memory is bounded, and does not return to its start.** In seed 430001 the leader's snapshot grew from 28 kB to 1,922 kB. Of that, 1,696 kB are the last 5,568 plans and 3,986 receipts, which are kept on purpose, up to 10,000 each.
The rest is one record for each segment and switch that had an outage. In seed 430002, the three replicas' live heap was 9 MB at the start, 70 MB at 36 h, 34 MB at 48 h and 47 MB at the end.
No run has reached the limit on plans.

## The targets

The figures are at `a1110f01`, simulated at full size on new seeds from 530001, unless stated. No run broke a safety promise. [Performance](../docs/performance.md) has the commands.
On the same seeds the third baseline had a p50 of 32.3 s against 26.9 in the seven hurricanes that it finished, and of 32.0 against 25.0 in `derecho`. Its violations were 147 against 12, and 241 against 46.
Each seed ran once, since virtual time repeats exactly.

| target | workload, runs | figure | floor | what stands in the way |
| --- | --- | --- | --- | --- |
| p50 of 25 s | `hurricane`, 12 | **27.8** | 21.2 | A third of the samples need the lockout and then a motor's open. [Isolating earlier](dead-times.md#when-to-act) meets the target, and cost 1.5% more customer-minutes. |
| | `derecho`, 12 | 25.0, at the limit | 15.3 | The same |
| | `hurricane-peak`, 3; and 2 real at `efb9f227`, on a loaded machine | **26.1**; **28.3** | 21.1; 17.9 | The same |
| p99 of 45 s | `hurricane`, 12 | **2,818**; 57 if restored | 36.8 | Promise 1. The floor knows every fault, but 3 to 7% of the samples of the traced storms are undecidable after a failed line test. |
| | `derecho`, 12 | **1,845**; 58 if restored | 43.3 | The same |
| | `hurricane-peak`, 3; 2 real | **566**; **556** | 34.2; 35.9 | The same |
| No violation | `hurricane`, 12 | **19 in 3 runs** | 0 | These were not traced. In the traced storms, the largest remaining cause is a backup's silent recloser. |
| | `derecho`, 12 | **46 in 4 runs** | 0 | The same. Two are plans that showed as applied late. |
| | `hurricane-peak`, 3; 2 real | **82**; **82**, in every run | 0 | Not traced |
| No stranded load, in kW a run | `hurricane`, 12 | **3,858** | 3,700 undecidable | Promise 1, and the violations above |
| | `derecho`, 12 | **5,648** | 5,356 undecidable | The same |
| | `hurricane-peak`, 3; 2 real | **32,273**; **35,489** | 30,411; 31,800 undecidable | The same |
| Avoidable minutes of 3% | `hurricane`, 12; `derecho`, 12; `hurricane-peak`, 3 | 1.4; 2.1; 2.4 | 0.7 to 1.1 undecidable, in the traced storms | Met |
| | `ice-days`: seed 430001 at `42582887`; 430002 at `806c5750` | 1.3; **6.1** | 0.8; 1.5 undecidable | Two runs decide nothing. Three feeders had 82% of the second one's, one of them behind failed shots. It was not repeated after the fixes. |
| 0.2 needless operations a momentary sequence | the three storms; `ice-days`, 2 | 0.05, 0.09 and 0.10; 0.11 and 0.05 | 0 | Met |
| No hidden fault is energized twice | `hurricane` and `derecho` on 50 feeders, 12 each, at `42582887` | **14 of 126** faults, 5 of them three times | 1 energization, with no line test | All 14 followed the return of a source in one run, after 95 minutes. In the case that was traced, a fault further out masked the nearer one. Closing zone by zone would avoid that, at a motor's open and close for each, and was not tried. |
| 95% of the load back in 60 s | `grid-loss`, 12 | 99.9% by kW | p99 of 12.1 s | Met. One plan showed as applied late. |
| p99 of 18 s | `slow-switches`, 12 from 520001; 3 real at `728f6cef` | **22.8**; **25.1** | 8.1 | Each hidden fault costs a round of 8 s. [Three designs](slow-switches.md) were tried. |
| p99 of 0.35 s | `fibre`, 6 real at `806c5750` | **0.65** | 0.17 | Hidden faults, the failover and the silence timeout of 400 ms. Nothing was tried for it. |
| No worse a p99 than at `6ad9d68` | `leader-kill`, `sparse`: 12 from 520001, at `4c09f4e0` | 2.20 against 2.17; 3.94 against 3.77 | | Within the noise |
| | `collector-19`, the same | **6.86** against 5.38 | | [The count rule needs the deferred reports](compact-reports.md#the-count-rule-needs-the-deferred-reports) |
| A normal state, and memory as at the start | `ice-days`, 2 | Normal, with no restriction; **1.5 and 1.8 MiB more state** | | The history of plans and receipts, [above](#three-days-of-ice) |

# The seeds of the open leads, replayed

A model replayed the seeds of the [open leads](../open-leads.md) that had an unsafe move, a wrong estimate or a wrong answer, and a few others, near `fec142fd`. Each that still failed was shrunk with `fuzz --out`, and is a case that is expected to fail.

**No fix was attempted, and no cause was traced in the supervisor.** Each README row describes the shrunk events and the plant's trace, so its condition may be narrower or wider than the bug's. The cases that share a row may have different causes.

| seed | case | known issue |
| --- | --- | --- |
| 82008835 | `unmarked-close-of-attested-fuse-exposes-tag` | the same |
| 82003596 | `unheard-open-in-dead-time-is-not-held` | the same |
| 82003995 | `open-after-blown-fuse-is-not-held` | the same |
| 57000511 | `missed-loss-underestimates-cold-load` | the same |
| 31032232 | `fuse-pulled-in-dead-time-clears-fault` | `unmarked-pull-of-fuse-clears-fault` |
| 31021226 | `fuse-pulled-after-lockout-clears-fault` | `unmarked-pull-of-fuse-clears-fault` |
| 82004416 | `reversed-marks-clear-lateral-fault` | the same |
| 82008928 | `repair-ends-hold-of-pulled-fuse` | the same |
| 82009547 | `estimate-excludes-open-by-grant` | the same |
| 82003531 | `silent-controllers-unlist-blown-fuse` | the same |
| 57000099 | `verdict-rises-after-closed-mark` | `verdict-changes-without-report` |
| 82008593 | `line-test-need-ends-behind-open-mark` | `verdict-changes-without-report` |
| 82009524 | `line-test-need-ends-after-suspend` | `verdict-changes-without-report` |
| 99100138 | `early-open-mark-of-failed-fuse-clears-fault` | `early-open-mark-of-fuse-clears-fault` |
| 31130846 | `repair-unlists-second-blown-fuse` | `shared-passage-unlists-second-fuse` |
| 31130993 | `repair-clears-fault-of-second-blown-fuse` | `shared-passage-unlists-second-fuse` |
| 82000409 | `answer-dip-in-loop-keeps-source-lost` | `returned-source-in-loop-stays-lost` |
| 82001086 | `answer-backfeed-keeps-source-lost` | `returned-source-in-loop-stays-lost` |
| 82001559 | `answer-old-disk-keeps-live-alarm` | `old-disk-keeps-live-alarm` |
| 82002839 | `answer-effect-ignores-lost-source` | `effect-ignores-lost-source` |
| 82001046 | `answer-silence-misdates-trip-of-manual-recloser` | `report-misdates-outage` |
| 82001755 | `answer-late-leader-misdates-source-loss` | `report-misdates-outage` |
| 82001985 | `answer-clock-step-omits-outage` | `report-misdates-outage` |
| 82002548 | `answer-late-uplink-misdates-source-loss` | `report-misdates-outage` |
| 20033 | `answer-correction-withdraws-true-outage` | `report-misdates-outage` |
| 83000287 | `answer-collapse-counts-as-interruption` | `collapse-counts-as-interruption` |
| 82002254 | `answer-failover-splits-incident` | `failover-splits-incident` |
| 61090257 | `suspend-and-leader-kill-refuse-queries` | the same |
| 610000111 | `unindicated-tie-in-loop-faults-healthy-zone` | the same |
| 610000174 | `lost-isolation-holds-healthy-segment` | the same |
| 5801219 | `audit-takes-reclose-for-dead-close` | the same |
| 84000014 | `audit-takes-backfed-reclose-for-dead-close` | `audit-takes-reclose-for-dead-close` |
| 82008839 | `audit-requires-block-above-blown-fuse` | the same |
| 31131078 | `refuted-silent-recloser-counterexample` | `audit-counterexample-is-refuted` |
| 57000061 | `refuted-merged-flag-counterexample` | `audit-counterexample-is-refuted` |
| 57000284 | `two-fuses-blow-at-one-reclose` | `fuse-shares-flag-with-further-fault` |
| 83000389 | `fuse-blows-with-trip-at-pickup` | `latched-flag-hides-trip-beside-fuse` |
| 83000395 | `answer-full-disks-lengthen-outage` | `report-misdates-outage` |
| 83000590 | `answer-effect-counts-blown-lateral` | `effect-counts-blown-lateral` |
| 83000136 | `silent-ordered-tie-hides-overload` | the same |
| 83000628 | `answer-collapse-raises-outage-alarm` | `collapse-counts-as-interruption` |

- 83000632 has no case. A run of its two faults takes 10 s, and cut to 25 s of virtual time it passes 200 seeds.
- The cases of 82001559, 82002254 and 83000628 fail only under their own seeds, of the seven that were played under each condition. A change of the random draws may hide them.
- 84000228 fails as 5801219 does, under one of seven seeds, so it has no case of its own.
- In 82008839, the simulated crew probably attests the blown fuse, and the check of ended blocks ignores that. The fuse is open, so no shot could reach the tag.
- These pass near that commit, which shows no fix, since a seed draws another case as the fuzzer changes: 5812078, 31030032, 31030087, 31120372, 31130910, 33000151, 34001030, 42003454, 42003932, 46000315, 82006569, 83000257 and 83000556.

The next action of an `unproved` alarm can print `--incident 0`. That is the flag's default, so the command is the same as without it, and it is unchanged.

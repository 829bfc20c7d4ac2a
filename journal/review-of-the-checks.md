# A review of the checks, across the change of estimator

## Problem

The count rule replaced the old estimator while the auditor, the truth monitor, the fuzzer and the soak learned ordinary equipment. About 15 of those commits
excused something, and the change of estimator deleted or edited tests. A model that wrote none of them read each such commit after `00eb89a0` against the promises.

## What was too loose

| check | what it excused | now |
| --- | --- | --- |
| A search's result | An overload after an open mark that preceded its open was counted, and failed no seed. No promise exempts it. | It fails the seed. Only `undeclared-work` draws such marks. |
| The summary's limit of 1,000 violations of a kind | After 1,000 late plans, a lost plan was omitted, and a benchmark's `safety_violations` read 0. Refusals hid stale answers likewise. | Delays and refusals have their own limit. |
| The automatic probe | The setting of the feeder on either side of the switch allowed it, so a backup's setting excused a test of a located fault. | Only the tested side's counts. |
| A replaced fuse, in the monitor | Its mark has no trace record, so it counted as unreported for ever. No later blown fuse in that zone had to be listed. | It is due 16 s after the close, with a majority. |
| A fault behind a failed fuse, in the monitor | It stopped being shown at the crew's repair, even if an operator reported the trunk much later. | It stops at that report. |
| A source's own segment, in the monitor | It was no longer compared in any run. | It is compared until the source's first loss. |

The second to the fifth have a test that fails on the earlier check. The regressions and the quick seeds showed no new failure under the stricter checks.

## What stands

| relaxation | why |
| --- | --- |
| A blown fuse that a person closes is exempt until that is reported. | Promise 1 exempts a close that only an unreported move by hand made unsafe. It ends with the lateral's next supply. |
| An operator's open in a dead time blocks the load behind it. | Promise 8 holds the switch, and the open is what keeps that load dead. |
| No isolation without a majority past an empty battery | That controller holds no grant and hears no peer. |
| A forecast step on a lost source is not rated, and a reclose only after a commanded close. | No current flows in the first. In the second, no command has changed the load. |
| An order's completion is a mark. | It states the final positions. |
| Lockouts, sources and batteries are observations. A trip in a loop is exempt until its report is due. | Each has the 15 s bound of every other report. |
| A repair report ends the hold of a lateral behind an open mark. | Only if protection, in the plant, caused the outage. It had no test of that bound, and now has. |
| A reclose block that begins after a tag's commands have expired is not that tag's. | Moves and batteries block too. Nothing bounds the length of such a block, except that it must end. |
| A restricted trunk covers the segments behind its fuses. | Every close counts the whole recorded zone. The monitor therefore no longer sees a wrong verdict there until the zone is divided or the trunk is cleared. |
| A run of days lists all plans 2,000 times. | A lost plan stays lost, and the run's end still lists all. |

Two workloads changed, so earlier figures for their seeds do not compare. An ice storm's crews follow the advice in its last hours, and patrol each listed fault whatever
the advice says: `restrictions_left` is what remains after that work. A long soak has three more kinds of episode. Its takeovers lose the majority in two steps, so none has to lose a write.

## The tests of the old estimator

| test | outcome |
| --- | --- |
| `new-cabinets-lose-outage-duration` | It had been edited to stop closing during the replacement. The original is back; see below. |
| A late report locates a fault; unverified ties join no feeders; advice with a fault behind a silent recloser | Each had been deleted or had lost its fault. All three are ported, and pass. |
| A silent recloser counts as open after its sequence | It now needs a second breaker that measures the source. That is right: a lost source gives the same dead feeder with the recloser closed. |
| The estimate's oracle, with and without loops | Not ported. The oracle of package `evidence` enumerates the count rule alone. Its use by the leader, the failed sets and `CheckEnergize` have only stories, regressions and the fuzzer. |
| A second supply is refused beside a close in doubt | Its tie now has a line test, so that only the doubt refuses it. It is as strict. |
| The planted bug `gap-ignored` | That oracle was its only test. |
| Event order, shadow mode, the lateral counts of `evidence` | Deleted with their code. |

**The edited case was no unsafe guess.** With seed 2, the cabinets are replaced at 13.4 s, and the breaker's close is released at 14.49 s. The old cabinet cannot have carried it out,
yet the counts leave its target unproved. The dangerous history is a close, a trip and then the replacement, all unreported. In eight timings of it, `00eb89a0` energized the fault
only that once, as the counts do.

**Two seeds hid three more.** `TestRegressions` plays two seeds by default, and CI six. Of the 593 cases that passed at `00eb89a0`, six seeds failed four just after the change:
that one, `seed-200029307`, `passages-both-ways-in-loop` and `slow-sensors-after-unknown-supply`. Later commits made the last three pass those seeds. With 30 seeds, two still pass.
The third had only moved from seed 3 to seed 8, which is now the known bug `slow-sensors-strand-first-segment`. So six seeds do not show that a race has gone.

**A new known bug can be a regression.** Each was played on `00eb89a0` too. Most fail there, or use new fields. `early-open-mark-hides-trip` passes 41 seeds there,
and under the counts a tie tested the line against a located fault, until `8fa874da`. Three that are still open pass six seeds there: `marked-tie-after-old-disks`,
`marked-tie-during-stopped-clock` and `model-change-raises-restriction`. So do `pickup-briefly-unlists-blown-lateral` and `fuse-blown-in-dead-time-unlisted`, but that monitor lacked their check.

# The count rule

**Problem.** The estimator derives each verdict from events that it drops, and orders them with logged clock anchors. Anchors, compaction and carried findings exist to reconcile that.
The design for its successor was cumulative: a zone stores its boundary's counts at its last proof, and is clear if the entries since then are at most the exits at one switch.
An offline test of that rule on complete readings cleared none of 6,569 shown faults. It had no reclosing, silence, late reports or new cabinets.

`internal/evidence` is the rule, and decides nothing yet. [The switch-over](estimator-switch-over.md) has the plan.

## Where the first design is unsound

"Oracle" means that the oracle catches the rule as a planted defect, or found the history. The others were found on paper.

| Rule | Counterexample | Now |
| --- | --- | --- |
| Totals since the baseline | The entry's indicator misses a recloser's shot further out, which adds an exit. A later fault in the zone adds the entry, and the totals balance. | Each loss of voltage is judged alone. |
| One switch proves it, if each of its losses came with an exit (oracle: `lone-exit-proves`) | A recloser or fuse beyond that switch trips, and the zone's own fault trips within `sense_ms`. The switch senses one exit and one loss. | That needs no protection beyond the switch. Otherwise the entries must be counted. |
| Count both in one window (oracle: `equal-windows`) | The same two trips, where only the exit's switch senses the first within its window. | Exits count for one window before the loss, and entries for three. |
| Judge the union across a silent switch (oracle: `outer-flags-prove`) | The fault is shown although an indicator beyond that switch is wrong. | Such a balance is `OuterFlagsOnly`, which allows only a line test. A switch with no indicator does join two zones. |
| A zone's terminals share their losses (oracle: `inner-trip-ignored`) | A fuse between two controllers blows, and later the trunk trips. Each has one loss, with one entry and one exit. | Flags behind a fuse never clear. |
| A latched flag is valid for one trip (oracle) | A flag that is still set hides the first trip too, and hidden passages can keep it set. | Only a flag that was seen reset proves anything. |
| A new cabinet is valid from its baseline (oracle) | It starts between a passage and its loss. | A loss within three windows of the start proves nothing. |
| Any dead terminal shows the zone's outage (oracle) | A crew has cut that terminal off with no mark, and the trunk's reports are late. | The supplying segment must show the outage. |

So a cabinet keeps, for each side, its last 12 losses with the passages that came with each. That refines "losses with no exit", and also clears a zone whose two losses left through different exits.
An overflow gives `HistoryMissing`, never clear. The totals remain for fuses that blow with no loss (`JudgeLaterals`).

**The rule does need a clock, once for each judgement.** Two switches' losses must be matched. A common baseline would need every boundary switch at every proof, and a new one after each mark.
Instead, each status bounds its own sampling time, and two histories are aligned at a supply that they provably shared, which usually lasted for hours. From there they are counted. No anchor is logged, and no order expires.
A baseline is then only a count of settled losses, for one segment and one terminal. A cabinet sees a lasting supply by itself.

## The oracle

Its plant has one zone with four controllers, a fuse, a manual switch, and three more controllers around it. It enumerates every sequence of 15 actions on 12 layouts of the protection: faults, recloses, tested closes, repairs,
a transfer, an unmarked open, and new cabinets. For each sequence it **draws** the indicator kinds, one wrong indicator, the times, the sensing delays, and the silent and late reports. So it is exhaustive only in the actions and layouts.

CI runs three steps in 2 s, and catches 15 planted defects in 4 s: twelve in the balanced counts, two in the lasting supply, and one in the function that line tests and repair reports share.
Five rounds of four steps played 1,377,599 histories, and none of 1,337,622 judgements of a shown fault was clear. Runs of four steps found about ten defects that three steps had missed, so run four after any change.

It excludes one case: a segment that an unmarked open has cut off, while its only controller is silent. Lost sources appear only in shadow mode, and empty batteries only as silence and new cabinets.
Two guesses were wrong. Summing the exits of one loss was not caught in 200 rounds, since only a trip with no loss can split and be followed by another; it is unsound for the totals. Counting a sibling's exit across a switch with no indicator is nearly always allowed by the definition of a shown fault. The rule still refuses it, since the fault may be there.

## Shadow mode

`fuzz --shadow` gives the rule the counters of the event that the leader's newest status names. It takes the positions from the leader's draft, inferred ones included, and stops at a change of the model. It ignores indicator marks.

Its first versions cleared shown faults in 6 of 651 regression cases and in 9 seeds. All but one were errors in what the caller told the rule: the switch-over lists them as duties. The other also showed that a time bound can be wrong after every replica's clock has stopped, so counts now take precedence.

| After those fixes | Seeds | Shown faults | Cleared | Verdicts that lasted 3 s | Equal to the estimator's |
| --- | --- | --- | --- | --- | --- |
| Default draws, from 5,000,000 | 5,559 | 12,389 | 0 | 25,232 | 94.1% |
| `--ordinary`, from 6,000,000 | 2,162 | 4,948 | 0 | 10,534 | 73.3% |
| The regression cases | 651 | 1,043 | 0 | 2,553 | 91.9% |

That is far short of the 100,000 seeds that the switch-over needs. In the table below, the number in brackets is the part in zones that never held a fault. The causes come from samples, not from every case.

| Estimator, then rule | Default | Ordinary | Cause |
| --- | --- | --- | --- |
| suspect, located | 545 (20) | 578 (41) | The estimator doubts a zone after a contradiction further away. The rule looks at the adjacent zones. Nine in ten hold a fault. |
| clear, located | 50 (25) | 923 (45) | Ordinary: the estimator misreads undirected and absent indicators, and 820 of these zones hold a fault. Otherwise two trips close together, a loop, or a false flag. |
| clear, `SwitchSilent` or `OuterFlagsOnly` | 161 (119) | 137 (105) | The estimator reasons across silent switches and fuses. The rule asks for a line test. |
| clear, another suspect | 35 (26) | 202 (77) | Contradictions, new cabinets, inner trips and absent indicators. |
| clear or suspect, incomplete | 74 (54) | 194 (108) | An entry beside a silent switch, or a report that the rule still awaits. |
| located, incomplete | 316 (121) | 185 (83) | Mostly an entry beside a silent switch. Both forbid every close. |
| located, suspect | 153 (41) | 140 (64) | Mostly a silent supplier. The estimator places the fault in the larger zone, and the rule allows a line test. |
| suspect, clear | 117 (85) | 269 (215) | The rule proves more. No fault among these was shown. Not examined further. |
| located, clear | 23 (5) | 155 (122) | Ordinary: an undirected exit. No fault among these was shown. |
| incomplete, another | 4 (3) | 28 (14) | Not examined. |

**What would strand load.** With the default draws, the rule is stricter than the estimator on 244 verdicts in zones that never held a fault, against 13,056 that both clear. Half of them lie beside a silent switch or a fuse.
A line test cures those where there is one. Elsewhere the estimator's clear may be a guess that one wrong indicator refutes, so each needs its two histories. Seven regression cases locate a healthy zone, `fuse-blows-just-before-trunk-trip` among them.

**Delay.** Of 48,555 outages that the estimator cleared, the rule cleared 87.5% within 50 ms, 7.9% within 1 s and 0.8% later. In 3.8% a close or the end of the run came first. Nearly all of the delay is a report that is still on its way. Part of it is the price of the second counterexample.

**Laterals.** In 1,275 seeds with fuses, 159 of 166 intervals with a blown fuse had an entry left over, and 4 were suspect. In the other 3, a fuse between two controllers blew for a fault beyond the zone, so the counts rightly balance. Only the loss behind that fuse shows it, and the leader must open the incident from that.
Another 20 had an entry left over with no fault in the zone. An exit with no indicator is one cause, and is now suspect; that run preceded the change.

**Not checked.** Shadow mode does not check that a line test avoids a located fault: only the oracle does. It cannot measure restoration, since the estimator decides. No real indicator has supplied `FlagResetAt`.

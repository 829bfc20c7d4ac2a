# The count rule

**Problem.** The estimator derives each verdict from events that it drops, and orders them with logged clock anchors. Anchors, compaction and carried findings exist to reconcile that.
The design for its successor was cumulative: a zone stores its boundary's counts at its last proof, and is clear if the entries since then are at most the exits at one switch.
An offline test of that rule on complete readings cleared none of 6,569 shown faults. It had no reclosing, silence, late reports or new cabinets.

`internal/evidence` is the rule. [The switch-over](estimator-switch-over.md) has the leader's part.

## Where the first design is unsound

"Oracle" means that the oracle catches the rule as a planted defect, or found the history. The others were found on paper.

| Rule | Counterexample | Now |
| --- | --- | --- |
| Totals since the baseline | The entry's indicator misses a recloser's shot further out, which adds an exit. A later fault in the zone adds the entry, and the totals balance. | Each loss of voltage is judged alone. |
| One switch proves it, if each of its losses came with an exit (oracle: `lone-exit-proves`) | A recloser or fuse beyond that switch trips, and the zone's own fault trips within `sense_ms`. The switch senses one exit and one loss. | That needs no protection beyond the switch. Otherwise the entries must be counted. |
| Count both in one window (oracle: `equal-windows`) | The same two trips, where only the exit's switch senses the first within its window. | Entries count for two windows longer than the exits that they are compared with. |
| Judge the union across a silent switch (oracle: `outer-flags-prove`) | The fault is shown although an indicator beyond that switch is wrong. | Such a balance is `OuterFlagsOnly`, which allows only a line test. A switch with no indicator does join two zones. |
| A zone's terminals share their losses (oracle: `inner-trip-ignored`) | A fuse between two controllers blows, and later the trunk trips. Each has one loss, with one entry and one exit. | Flags behind a fuse never clear. They can prove `UnseenTrip`. |
| A latched flag is valid for one trip (oracle) | A flag that is still set hides the first trip too, and hidden passages can keep it set. | Only a flag that was seen reset proves anything. |
| A new cabinet is valid from its baseline (oracle) | It starts between a passage and its loss. | Entries are counted only back to the start. A loss within one window of it needs its own sag. |
| Any dead terminal shows the zone's outage (oracle) | A crew has cut that terminal off with no mark, and the trunk's reports are late. | The supplying segment must show the outage. |

So a cabinet keeps, for each side, its last 12 losses with the passages that came with each. That refines "losses with no exit", and also clears a zone whose two losses left through different exits.
An overflow gives `HistoryMissing`, never clear.

**The rule does need a clock, once for each judgement.** Two switches' losses must be matched. A common baseline would need every boundary switch at every proof, and a new one after each mark.
Instead, each status bounds its own sampling time, and two histories are aligned at a supply that they provably shared, which usually lasted for hours. From there they are counted. No anchor is logged, and no order expires.
A baseline is then only a count of settled losses, for one segment and one terminal. A cabinet sees a lasting supply by itself.

## What shadow mode hid

Shadow mode compared verdicts that had lasted 3 s. The estimator restores a segment that it has cleared within a second, so exactly the disagreements that
strand load were left out. It reported 244 stricter verdicts in 13,300, and seven regression cases. With the rule's verdict forced into admission, the auditor failed
3 of the first 100 seeds, and 98 of 3,558 runs of the regression cases. Most were healthy zones that the rule had located.
Judge a replacement by the audit, and not by its agreement with what it replaces.

The auditor demands nearly every proof that exists: a segment may stay dead only if some other history shows a fault in it. So the rule now states one hypothesis,
that the loss's own trip showed a fault here, and each proof refutes it.

| Proof | Why it holds | What needed it |
| --- | --- | --- |
| The exits up to some age need every entry up to two windows more | Each exit belongs to an earlier trip, which had an entry. | Two trips 2 to 7 windows apart: the largest class. Two fixed windows gave two entries and one exit, so a loss now keeps the times of its last six passages. |
| Exits are summed under one supply, or behind a breaker | Only a trip on the supply side has several exits, and that is the loss's own. So is the trip of an exit's own switch. | Two faults on different branches, and loops |
| An exit with no entry | Either indicator may be wrong, and the zone is healthy in both cases. | A missed entry |
| No sag at a switch that stayed closed | Every trip sags its source. | Lost sources and commanded opens beside a silent switch |
| More exits than protection beyond can have had trips | It has all reported, and no fuse lies there. | A supplier that is silent or has no indicator |
| A witness upstream counts the entries | It flagged this trip, so it works. The search ends at protection that may have tripped. | The same |
| A reported trip beyond stands for an exit | A trip is no indicator's claim. | A missed exit |
| The nearest protection neither flagged nor tripped | A shown fault trips it. | A silent supplier |
| `UnseenTrip` | The fault can only have been shown by opening a fuse or a silent switch, so a supply through those is safe. | Ties behind fuses, silent reclosers, segments whose every controller is silent |
| A switch with no indicator joins two zones, for exits too | That is the definition of a shown fault. | Ordinary fleets |

`Contradiction` lowers a located zone to a line test after a flag with no sag, or an exit with no entry, anywhere in a single trip's outage. It also does so
after a supply that outlasted the usual trip time, and after a later trip that two indicators say bypassed the zone.

**Two assumptions.** An indicator does not change between correct and wrong within seven windows. A recloser that fails to open is not also silent, or beside a wrong indicator.
Without either, the auditor's healthy history and a shown fault give the same readings. The estimator assumed both.

**Wrong guesses**, each found by the oracle:

- A witness before a fuse counted too few entries, since its own loss belonged to a later trip.
- Matching a loss by time alone, where the counts differ, took another trip's exit as the loss's own. It was removed.
- Counting losses across a recloser misaligns its sides, and falsely contradicted a located fault. A switch now matches its two sides on its own clock.
- A recloser with no indicator was crossed before it had sensed its own trip. So was one whose indicator missed, when the breaker tripped at the same moment.
- A recloser with no indicator that had just opened a loop still joined two zones, whose losses belonged to different trips.

## What stays unproved

| Readings | Healthy history | History with a shown fault | Verdict |
| --- | --- | --- | --- |
| The device that tripped has no indicator. One exit flagged once, and a fuse lies beyond it. | One fault beyond the exit. | That fuse blew, and a fault in the zone tripped 10 ms later. | `EntriesUncounted`: a line test. About 1 `--ordinary` seed in 250 has none, and strands. In the second history, the test fails against a located fault. |
| A located zone had a brief supply, which ended in a trip for a fault beyond it. | The first fault was temporary. | It is still there, masked, and protection was up to 250 ms late. | Located |
| Two undirected flags, with two proved supplies | The current passed through. | It entered from both sides. | Located |

A count of the sags would decide the first, but an event holds only whether there was one.

## The oracle

Its plant has seven controllers, two fuses and a manual switch between two sources. It enumerates every sequence of 19 actions on 12 layouts of the protection: faults, recloses, tested closes, repairs,
a transfer, commanded and unmarked opens, a loop, a lost source, empty batteries and new cabinets. For each sequence it **draws** the indicator kinds, one wrong indicator, one failed protection, the times,
the sensing delays, and the silent and late reports. So it is exhaustive only in the actions and layouts. It judges the largest zone and one other in each history, and all where an indicator misses.

CI runs three steps, and catches each planted defect. Runs of four steps found about ten defects that three steps had missed, and six more in the proofs above, so run four after any change.
The oracle caught `witness-before-fuse` only in its third round, and no longer does since `traceExitsToSource` restricts more zones. The guard still decides a zone with one supply, so `TestSwitchBeforeAFuseCountsNoEntries` tests it directly.
It excludes the two assumptions, and a segment that an unmarked open has cut off while its only controller is silent. It has no `IsNumbered`, `IsDetached` or `UsualTripTime`: only fuzzing covers those.

## Shadow mode

`fuzz --shadow` gave the rule the counters of the event that the leader's newest status named, while the estimator decided. It went with the estimator.
Its first versions cleared shown faults in 6 of 651 regression cases and in 9 seeds. All but one were errors in what the caller told the rule. The other showed that a time bound can be wrong
after every replica's clock has stopped, so counts take precedence.

It ran on 14,721 seeds in all, far short of the 100,000 that were planned: the audit with the rule deciding found more for the same CPU time.

| Rule | Seeds | Shown faults | Cleared | Verdicts that lasted 3 s | Equal to the estimator's | Cleared over 50 ms later, or never |
| --- | --- | --- | --- | --- | --- | --- |
| The first, default draws from 5,000,000 | 5,559 | 12,389 | 0 | 25,232 | 94.1% | 12.5% |
| The first, `--ordinary` from 6,000,000 | 2,162 | 4,948 | 0 | 10,534 | 73.3% | |
| 00eb89a0, from 7,000,000 | 3,000 | 6,618 | 0 | 13,279 | 94.3% | 12.6% |
| b8cec44f, from 7,100,000 | 4,000 | 8,895 | 1 | 18,292 | 95.6% | 8.6% |

The one cleared fault is seed 7101146: a close was in flight while every replica and uplink was down, and the shadow's positions missed it. The leader restricts that segment, and passes the seed.
These are the disagreements of the last row. The number in brackets is the part in zones that never held a fault. The causes come from the reasons and from samples, not from every case.

| Estimator, then rule | Count | Cause |
| --- | --- | --- |
| located, incomplete | 259 (100) | Mostly an entry beside a silent switch. Both forbid every close. |
| suspect, located | 164 (10) | The estimator doubts more zones. Over nine in ten have held a fault. |
| located, suspect | 119 (22) | Mostly a silent supplier. The leader now raises these again. |
| suspect or located, clear | 117 (60) | The rule proves more. |
| clear, `SwitchSilent` | 71 (55) | A supply that only silent switches could have sensed |
| clear, another suspect | 37 (30) | New cabinets, `UnseenTrip`, outer flags and contradictions |
| clear, located | 13 (0) | Not examined |
| clear, incomplete | 13 (11) | A report that the rule still awaits |
| others | 14 (4) | Not examined |

## The audit, with the rule deciding

| Commit | Draws | Seeds | Failed |
| --- | --- | --- | --- |
| 34e9b341 | default | 2,000 | 6 |
| 34e9b341 | `--ordinary` | 1,500 | 87, most of them in lateral incidents and inferred positions |
| 2019f03b | `--ordinary` | 1,000 | 33, of which 20 in load limits |
| de08e9eb | default | 3,000 | 7, with no unsafe close |

Six simulated `no-line-tests` storms from seed 9100 had a pooled p99 of 3.86 s with the estimator and 4.18 s at de08e9eb, and no more unrestored load.
Eight `leader-kill` storms from seed 9200 had 2.36 s and, with the rule, 2.47 s. Their p50 rose from 0.834 to 0.853 s. The cause was not found.

**A hang that neither found.** The search for a supply followed every path of closed switches, with no bound. After an election that proves nothing, every tie may be closed, and the paths of a mesh
are exponential. The oracle's plant is a tree, and the fuzzer's networks are small, so only soaks and `leader-kill` showed it. The search now stays within the reported outage, and one loss crosses at most 256 switches.

**Latched flags.** A DNP3 adapter reports two trips between its polls as one passage, so the counts balance in a faulted zone between them. The rule itself locates only a zone whose own supplier tripped,
once the other trip is reported. For the rest, the leader doubts a zone whose supplier has `latched_flags` (`judge/latched.go`). It does not set `IsLatched`, so the oracle does not cover that.

# Recounts again

**Problem.** After [the first round](recounts.md), 3 of 20,000 default seeds and about 1 in 400 with `--ordinary --practices` had a wrong estimate.
Of 39 seeds that earlier sweeps had listed, 31 still failed. A model shrank about 50 seeds, and read the events and verdicts of each.

The guess was that a few causes would cover them. Almost every seed had its own, and only three lay in the count rule. The rest were in what the judge tells the rule, and in when it counts again.

## A shown fault was cleared, or tested

| Cause | Fix | Regression case |
| --- | --- | --- |
| A new cabinet took its numbers from a neighbour whose report was late, so its next trip had a settled number. | A loss that follows the last proof, and another switch's supply, is not settled. Nor is one that the cabinet has yet to report. | `misnumbered-cabinet-clears-fault` |
| A new cabinet that started after an unseen supply had the number of the earlier outage, and cleared the unsensed segments of its zone. | It is no witness for them either. | `new-cabinet-clears-unsensed-segment` |
| A recloser with no indicator tripped in an unmarked loop. The positions gave it no supply, so its trip counted as an exit. | A trip that leaves the far side live is an entry. | `unflagged-trip-in-unmarked-loop` |
| In an unmarked loop, one switch flagged an entry and then an exit, and the later flag counted. | With no flag elsewhere, the entry is left over, or an enclosed zone awaits its other reports. With no sensing delay the first case still fails: the flags then belong to an earlier trip than the loss, which came through the tie. | `exit-in-unmarked-loop-hides-entry`, `sole-supplier-flags-both-directions` |
| A closed mark joined two zones with a trip each, and the recount took one's exit for the other's. So did a later outage, once the time bounds had widened. | Neither recount clears a located fault. | `late-tie-mark-balances-two-trips`, `later-outage-clears-located-fault` |
| A crew opened a switch in a dead time, and the reclose seemed to supply the silent segment beyond it. Its controller then reported that it was dead, and nothing withdrew the proof. | That proof is logged as an assumed supply, which such a report refutes. | `neighbour-supply-clears-cut-off-fault` |
| The trunk's restriction covers a fuse that fails to open, but an open mark had divided them before the verdict. | The segment is unproved. | `open-mark-precedes-verdict-behind-failed-recloser` |
| Two passages came with one loss. The first awaited its examination, and the segment behind the manual recloser was clear meanwhile. | It waits. | `superseded-passage-clears-blown-recloser` |
| A fuse blew while the indicators had no power. | A cabinet that started after the mark counts as no indicator. | `empty-batteries-hide-blown-fuse` |
| Two segments were joined after an outage of one, so their counts could not be aligned, and a located fault got a line test. | A second count matches losses by time. It can only raise the verdict, since the oracle had refuted such matches. | `lost-disks-retest-located-fault` |

## A blown fuse was not listed

| Cause | Fix | Regression case |
| --- | --- | --- |
| A tie sensed the current of its own close before that close, so the passage seemed not to be outlasted. Any pickup onto a faulted lateral can do that. | The close may follow within one window. | `fuse-blows-at-close-of-tie` |
| On a slow radio, the exit of the first trip explained a passage at the reclose. | It does not, if another entry may need it. | `exit-of-earlier-trip-hides-blown-fuse` |

## A verdict changed with no observation

| Cause | Fix | Regression case |
| --- | --- | --- |
| The examination of a passage, and a new leader's review of a mark, counted as events. | Neither counts a doubted or located fault again. | `examined-passage-locates-doubted-fault`, `election-recounts-behind-mark` |
| A switch fell silent after it had reported the trip, and its zone was joined to the next. | Only a switch that has not reported does that. | `later-silence-raises-restriction` |
| A mark extended a failed test, and the proof for the added segment aged. | The mark logs it. | `aged-proof-extends-failed-test` |
| A new term took a closed mark between two dead segments for a supply. | It applies the test that the mark did. | `resumed-mark-supplies-dead-segment` |
| Heartbeats lowered a verdict at the end of a silence, and were not logged. | They are, with those of a replaced cabinet. | `returned-collector-lowers-restriction`, `new-cabinet-ends-silence-and-restriction` |

## Others

After new cabinets, an open by hand had no earliest time, and was matched with a neighbour's trip of 11 s before, so its load was backfed (`new-cabinets-match-ended-outage`).
Such an outage now matches none that a lasting supply has ended. The first guess, that the old fault current was matched, changed nothing.

`late-report-hides-grant-in-zone` is a position that the estimate excluded. Two failures were errors of the check: `grant-opens-across-unmarked-open` and `full-record-hides-logged-heartbeat`.

## Stranded load

Fifteen default seeds that strand load were sorted. Two had one cause, which is fixed: a closed mark extended a fault across silent controllers, for good. It now ends when their counts clear the segment
(`mark-extends-fault-across-silence`), and skips a segment whose supply outlasted the trip (`mark-extends-fault-to-later-supply`). The others were read only as far as their likely cause.

| Seeds | Likely cause |
| --- | --- |
| 6 | A bound on load that is higher than the auditor's: a later forecast step, a ramp of 2 s, or the full cold load of a lateral that a model change added. One was not examined. |
| 3 | A hold: after an abort and an unproved election, after a stop of all clocks in a trip, and after a released outage had a brief supply that was reported late |
| 1 each | Marks that commit in reverse order, a close sent to a replaced cabinet, repeated brief supplies, and a manual recloser that may have tripped |

So no one fix would halve their rate. The largest group is a deliberate refusal.

## Sweeps

Each row is a range of new seeds, rounded down to 500, on a build with the fixes until then.

| Build | Draws | First seed | Seeds | Wrong estimates | Unsafe or forbidden | Others |
| --- | --- | --- | --- | --- | --- | --- |
| About c7b6f2b8 | default | 41000000 | 1,500 | 0 | 0 | 1 |
| About b2a3c152 | default | 41003000 | 5,000 | 1, since fixed | 0 | 3, one since fixed |
| About 5cd62472 | default | 41008000 | 5,000 | 0 | 0 | 0 |
| About 2da29531 | default | 43000000 | 3,000 | 0 | 0 | 1 |
| About e2f1adbd | default | 45000000 | 3,000 | 0 | 0 | 1 |
| About c7b6f2b8 | `--ordinary --practices` | 42000000 | 2,000 | 2, since fixed | 6 | 82 |
| About e2f1adbd | `--ordinary --practices` | 46000000 | 1,000 | 3 | 1 | 57 |

The ordinary sweeps between those had 13 wrong estimates in about 4,000 seeds. So that rate has not measurably fallen: each new seed has a new cause.
All but one of the 151 failed seeds of the last two rows also fail at 4c09f4e0. The unsafe ones are overloads, and one tag beside a close by hand.

## What failed

- **Counting no exit that came with a loss against an entry that had none.** A fuse between the two gives exactly that, and it opened a needless incident. A unit test caught it.
- **Keeping every located fault after a much later outage.** The late report of a close by hand is such an outage too, and rightly clears the zone. The rule now needs a mark.
- **Checking only that the far side of a trip is live in the newest report.** A later outage there cleared the fault again. The far side's history decides.
- **Matching by time exposed an older error** in the same case: a breaker whose source was lost counted as a proved supply, which located a fault in two healthy zones.

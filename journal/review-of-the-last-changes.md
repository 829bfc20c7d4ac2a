# Review of the changes around and after `4c09f4e0`

A model that had written none of these commits read each against the contract. A verdict rests on reading alone unless its row names a run.
It used two more methods:

- **Doctored traces.** For each exemption that the auditor gained, it wrote traces just outside that exemption, which must still fail.
- **Shifted cases.** It moved one or two events of a regression case to between 0.03 and 4.5 s before or after another event, and looked for unsafe moves.
  A fix for one seed often leaves its neighbours in time. Three rounds over about 850 cases, with 10 to 12 variants each, found the last three rows below. Their other failures were known issues or limits. The script is not kept.
  On `a1110f01`, 3 variants of each of 885 cases gave unsafe moves only in cases that are marked as known. No round counted wrong estimates.

## Defects found

| Commit | Defect | Proof | Outcome |
| --- | --- | --- | --- |
| `6b55b49f` | **Promise 1.** The fix covered only a record that starts live. A fault within about a second of a change of the model still got a settled number, and a close energized it. | 28 of 72 timings; `fault-at-model-change-passes-as-settled` | [Fixed](bugs/model-change-reuses-settled-outage-number.md) |
| `b9721689` | **Promise 1.** A crew closed an unmarked tie 0.2 s before the leader's open of a `start` switch began, and a reclose passed that switch. | 19 of 20 seeds | Fixed by `7d5d3ccf`. Then 840 shifted variants of the cases with such switches had no unsafe move. |
| `b9721689` | **Promise 6.** If the majority failed during the sequence of a recloser with a line test, no `start` switch isolated. | 10 of 10 seeds, and none before | Fixed by `7d5d3ccf`, but for `majority-lost-after-trip-delays-isolation` |
| `7d5d3ccf` | A grant can now start 1.2 s after the end of a sequence, and the wait for a silent `start` switch did not grow. | Reading | Fixed by `973accf7` |
| `0e959a59` | **Promise 1.** In a loop of open marks, a path through an attested open hid an unattested one, so a tag did not block its supply side. | `TestAttestedOpenHidesNoOtherPathToATag` | Fixed by `a10f1d29` |
| `2ef8250a` | A simulated device labelled a repeated control as a move by hand, which the audit exempts. | `TestRepeatedControlIsNoMoveByHand` | Fixed |
| Earlier | **Promise 8.** An open by hand 0.26 s after its cabinets were replaced was explained by a fault 11 s before it, and backfed. | 1 of 12 seeds | Fixed by `2da29531` |
| Earlier | **Promise 1.** After an unmarked close of a tie and two faults, a line test was made against a located fault. | Two cases, in 12 of 12 and 20 of 20 seeds | `2da29531` fixed one, unless sensors have no delay. The rest is the known issue `located-fault-tested-after-unmarked-close`. |
| Earlier | **Promise 8.** With a `sense_ms` of 250, an unmarked open 0.2 s after the trips of a loop is restored. | 20 of 20 seeds | The known issue `open-by-hand-just-after-loop-trips` |

## Claims that a failure is unavoidable

Equal readings in two histories do not suffice. Where promise 6 conflicts with promise 1, the contract lets promise 1 win.

| Claim | Verdict |
| --- | --- |
| An early open mark exposes a tag. | Rejected. The histories are equal, but a tag could block across an unattested mark, as it does across a fuse. `0e959a59` made it do so. |
| A crew closes onto a section during the travel of a `start` switch. | Accepted. Nothing differs until the move has begun. |
| Voltage returns during a grant's open, from an unrecorded loop or a lost source. | Rejected. The proof needs silent neighbours, and in both cases they run. It is now the known issue `voltage-returns-during-grant-open`. |
| A fuse blows together with a trip above it, at a switch with no indicator. | Accepted. Both histories give one trip and one flag, and the contract calls a fault on another's path masked. |
| A lost source returns during the travel of a `start` switch. | Accepted, for an open that isolates a fault. Nothing announces the return. |
| A crew closes a tie beside a live-line tag. | Accepted. The contract exempts what only an unreported move made unsafe. Blocking every recloser beyond each manual tie in advance would avoid it, at the cost of their temporary faults. |

## Checks and tests

| Commit | Verdict | Reason |
| --- | --- | --- |
| `18caf218`, `c4e97365`, `34486eae` | Stricter | They narrow an exemption, test its limits, and add a draw. |
| `580177d0` | Sound | The check of expiry already dated a move by its start. Doctored: a start 0.1 s too late, and another plan's close. |
| `6db4c032` | Sound | No command adds to the exempt overload. Doctored: a dead close onto the reclosed feeder, and a shared source's limit. |
| `82d615e3` | Sound | Each move extends the limit by 10 s only. Doctored: a block that never ends, and a close by hand. |
| `33268cc0`, `c32b1764` | Sound | Both apply only if the undone moves take the source away. Doctored: a dead close onto a tag or a shown fault, and an unrelated close by hand for each. |
| `4288f7d0` | Sound | It covers only an open by a grant, until that switch's report is due. |
| `edc3f163` | Accepted as a stand-in | It waits 2 s before the kill, so it misses an unsaved commit index. `TestDiscardOfUnacknowledgedWriteStopsClosingOnce` fails with that defect planted. |
| `edebe086` (simulated point map) | Sound | Its clearing time exceeds the plant's trip time by twice the lateness that a run may have. |
| `8941d7ed`, `b9721689`, `7d5d3ccf`, `993584bf` (markers) | Sound | `K25` covers no safety failure, and each other name has a row in the README. |
| `5cd62472` | Sound | The record must still gain time and a new anchor, and no event. |
| `064d3159` | As strict for a starved leader | It counts the CPU time of the whole process. So a busy server also keeps a leader whose loop blocks for under 1 s in every turn. |
| `0e959a59` (a test of orders) | As strict | Its tag now attests the open on which it relies. |
| `e679b74e` | No test was lost | The 1,907 test names, the texts of the failure messages and the number of skips are the same. The moved bodies were not read. |
| `01e17d72` (`truth`), `69afc4d9` | Equivalent | Each switch of a group is still listed once, at its first segment. |

## Product

No defect was found in these.

| Commits | Reason |
| --- | --- |
| `a8de0548`, `ad86bd73`, `895786b9`, `db7c4a2a`, `0d7e9a47`, `2d39527e`, `95d09773`, `48193fc7`, `6d8ea179`, `0095661b` | Each only withholds a move or a proof. |
| `bd186e87`, `e5a02d4f` | A planned segment ends the first's shortcut. Each caller of the second ignores the partial walk once it has a source. |
| `3f939f25`, `706969f9`, `7f4763b5`, `199ded9f` | They keep a restrictive verdict, or change only a wait or an incident's id. |
| `879d6049` | The walk toward a lost source crosses every unattested mark, and an ignored attestation blocks more. |
| `1a385d8d`, `faa21641`, `d207ff18`, `43411068` | A new outage that is no longer proved to be a person's stays unexplained, which blocks it too. The second needs a sensed supply on every side. |
| `2e97afc7`, `9312dfdb`, `d1da8b54`, `dae2078d`, `2914d88c` | They change the plan or a wait. Admission is the same. |
| `3cb96d4c` | An ordinary lateral has no other supply than its anchor. |
| `9b72b14b`, `246f8c75`, `e1c143bd`, `8baca096`, `8cb99d61`, `d5338524`, `4e35a8f5`, `c7b6f2b8`, `14e57ad6` | Each adds load, a possibility or a restriction, or logs what a verdict rests on. |
| `72c92fa6`, `f86e900e` | Each drops a restriction only on a lasting supply, or on a switch's own report that it was open. |
| `f1dd536e` | It also withholds a forecast's overload alarm while another feeder of the source is in a recorded loop. |
| `edebe086` | The default is no shorter than before, and the manual states the device's bound. |
| `01e17d72`, `00b507c1` | They move code. |
| `d9b8211f` | It lifts an imposed verdict only where controllers bound the segment, and all have reported. Removing the mark of a bad indicator can now do so too. |
| `e9d4c51d`, `ce9e6e68`, `2da29531`, `e2f1adbd`, `53f6261e`, `2fa92463`, `d317c32f`, `0195c30f`, `973accf7`, `db027fef` | Each withholds a proof or a move, or bounds a load from above. |
| `42582887` | An open in the dead time gives no brief supply. Under promise 8, the mere possibility of an unmarked open holds nothing. |
| `f0b2d9b8` | Each query still waits for a proof that follows its arrival. |
| `8ee6c195`, `3557ebdf`, `da85612a`, `df186d7c`, `483641c4`, `e0a5f920`, `b4f8c25a` | They change the schedule, the plan or an explanation. Admission is the same. |
| `0e959a59`, after its fix | A manual tie that was ever marked open now extends a tag's blocks to the next feeder, until the holder attests it. |
| `eda9a2cc` | It only removes the refusal. The known issues of that equipment now apply to deployments. |
| `cd3a340d` | The wait for a commit makes no decision. A report that arrives in it is taken by a following turn. |
| `a9c8f4c2` | Only a segment with a restriction has a timer, so a late timer keeps that restriction. |
| `a1110f01` | A script found the same tokens in all 249 files, apart from comments, separators and split strings. |

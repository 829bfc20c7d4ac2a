# Further conflicts in the fault test

Each section has two histories with the same readings up to a decision, of which the test demands opposite things. A
check changes only together with a product that takes the safe side, since it would otherwise only get weaker.

## A lost source with no reporting breaker

| | history A | history B |
| --- | --- | --- |
| both | No switch on the source's bus can report. | |
| event | The source is lost. | A crew opens each of its closed breakers by hand. |
| readings | Every switch behind them loses its voltage, with no passage and no sag. | The same. |
| demand | Promise 6: backfeed the feeders within 30 s. | Promise 8: no trip or command explains the outage, so its hold binds at once. |

The case `source-loss-with-no-reporting-breaker-is-held` is A. The product holds the load until a release.

**Replacement.** A segment that has lost its source is undecidable only while no switch on that source's bus has been
able to report since the loss, the source is still lost or none has reported its return, and no release of the segment
has been sent. The auditor lists B, and `fuzz` confirms on the plant that it reads the same and that the path breaks
promise 8. The wait needs a next action, as one beside an unproved position does.

## A pickup that a later open unbalances

| | history A | history B |
| --- | --- | --- |
| both | A pickup is within every limit, since one segment's load balances another's phases. | |
| later | Nothing happens. | A fault trips the balancing segment, and the forecast rises before any report arrives. |
| demand | Promise 6: pick it up. | Promise 3: that step takes a phase further below its minimum. |

`TestCheckCoversLaterOpens` has such a network. The trip alone breaks no promise, and with a few seconds before the step
the supervisor could shed load. So the conflict needs a step within the report's delay.

**Replacement, not made.** In a model with phases, a path would need its margin after the trip of any one protective
device too. The product does not yet check those states, so that would only drop demands that it meets today.

## The leaderless open of a `start` switch

| | history A | history B |
| --- | --- | --- |
| both | There is no majority. A trip leaves a `start` switch dead beside a shown fault, and its grant allows the open. | |
| during the travel | Nothing happens. | A lost source that is joined to the section returns, or a crew closes onto it. |
| demand | Promise 6: isolate within 3 s and the travel. | Promise 5: a grant opens only a dead switch. |

The cases `false-flag-without-majority` and `unmarked-loop-without-majority` are B.

**Replacement, not made.** The limit on isolation would not apply while closed switches join the section to a lost
source, or an order or a closed mark announces a close onto it. The controllers know neither today, so the product cannot
take the safe side. It needs a grant that the leader withdraws in those states, and a source loss with no majority
remains.

## A close beside a silent recloser

The backup's recloser cannot be blocked, and has three untested shots. In A the dead segment is healthy, and promise 6
demands the close. In B it holds a hidden fault, which the close and three recloses energize four times.

This is no conflict as the contract words it. The tie could open by itself in a dead time, which every generated network
has room for: the last is 12 to 18 s, and an open takes at most 10 s. So the auditor still demands the close, and the
case `silent-backup-recloser-strands-load` is still expected to fail.

| option | why it was not built |
| --- | --- |
| The leader opens the tie, or the breaker above the recloser, after the trip. | A loss of the majority in the next 20 s leaves the fourth energization. |
| The tie's controller counts the shots, and opens in the last dead time. | It needs a new grant and a new command. A restart of that controller, or a mechanism that sticks after its close, leaves the fourth energization. The fuzzer draws both, and promise 1 has no excuse for either. |

Both options together still fail under two failures, where today's refusal never does. Safety wins that conflict.

In a storm the usual cause is a lost mast, which silences the backup's breaker too. The tie is then the only switch that any sequence can open, and one failure suffices:

| | history A | history B |
| --- | --- | --- |
| both | The whole backup is silent, its nearest recloser has three untested shots, and the tie is the only supply. | |
| before the close | The segment is healthy. | A fault begins on the dead segment. No switch senses it. |
| after the close | Nothing happens. | The tie's mechanism sticks. The recloser trips, and its third shot is the fourth energization. |
| demand | Promise 6: close the tie. | Promise 1: never close it. |

`TestCloseBesideASilentRecloserIsUnsafeInAHistoryWithTheSameReadings` plays both on the plant, and shows that an open in the last dead time suffices while the tie can move.
The auditor's other history may add only the fault and a lost majority, so it still reports the wait as a violation. A recloser with one or two shots is [no conflict](bugs/short-sequence-strands-load.md).

# Review of the checkers after `d5d803f5`

A reviewer (a model) that wrote none of these commits read each one that changes a checker, the plant, a draw, an existing case or what an existing test asserts.
A verdict rests on reading alone unless its row names a run. Another model read the reviewer's own changes up to `f702291b`, and `e31e1ed0`. Of those, only `406d8704` relaxes a safety check, and `e31e1ed0` widens it. The reviewer accepted `8203409c` as equally strict.

A [second reading](#the-second-reading) of those changes found gaps.

## Verdicts

| commit | verdict | reason |
| --- | --- | --- |
| `15a411c3` | Stricter | Every story also runs with the bounded evaluations, and planted tags, faults, loops and overloads must each be named. |
| `00471268` | Accepted | It changes only a document. |
| `d5d803f5` | As strict | The earlier workload is back, and the later assertion keeps its own. |
| `599e7d22` | Accepted | Two new cases with markers. No existing case changed. |
| `9c3203ea`, `5c4bbee1` | Stricter | Only `--with` draws them, from their own random streams. |
| `6d7808aa` | Accepted | In a loop that trips at both ends, an undirected flag is the same for a fault on either side. Only blocked time changes, so a baseline needs the same auditor. Directional flags and ordered trips still fail in its test. |
| `289bae92` | Stricter | It finds more testers, and so excuses fewer waits. |
| `89aa716c` | Accepted | The plant confirms each history. Native devices, trips further apart and a fault off the path still fail in its test. |
| `30c0c712` | Accepted | It needs latched flags and a dead segment, and ends when the report is due. |
| `40816434` | Accepted | The device is unchanged. But `fuzz` now plays no point map that lacks `on_above`; only the adapter's tests do. |
| `c768b0fe` | Accepted | The plant showed a voltage on a bolted fault. |
| `206f74e8` | Accepted; undeclared | The resumed plant made up a lockout by hand. The test now waits for the verdict before it reads the hold. |
| `08f85e8e` | Accepted | The run's report now follows the plant. |
| `d65941e3` | Stricter | A new check. Its exemptions are wide: one move by hand turns off the comparison of fault location on the neighbouring feeders for ten minutes, and only the cases named `answer-*` fail for it. |
| `55d94234` | Accepted, but weak | It relaxes only that new check, with no doctored trace for the new exemptions. One failed indicator exempts the neighbouring feeders for the whole run, and the exemption for a clock step hides the open bug `stopped-clock-misdates-interruption`. |
| `ebae0d3b` | Test accepted; **two limits rejected** | Equal readings for 6 s or 10.7 s do not show that promise 6 demands a line test by then, and promise 1 wins a conflict. `835157c4` lists both as known issues again, and `2bb7c9f1` made one of them safe. |
| `91d8c3ee` | **Weaker, and undeclared; corrected** | It counted the interruptions before the test's last minute, and none after it. `aa0c840e` bounds the total, which is now 2. |
| `16af0ac6` | Accepted; part of a fix | It marks a case from the same day, with a safety failure, as `grant-opens-beside-backfed-recloser`. Its events are unchanged, and a new case has the old name. |
| `817f652f` | Accepted; part of a fix | A current equal to the earlier load now ends a fault, so one row of a test changed. `TestStuckMeterEndsNoFault` covers a meter that shows no drop. |
| `bab82f55` | **Weaker in one respect** | A direct test and its planted twin replace one defect of the oracle. They show that the guard decides, but the oracle no longer shows that a history needs it. |
| `c140d1c9` | Accepted; part of a fix | It reverses two tests of the same day, with the rules that it withdraws. |
| `78df21c0`, `66b48f59` | As strict | One waits for the second majority's own leader, and the other encodes its snapshot in parts. The assertions are unchanged. |
| `b4424379` | Accepted | The old case must pass. The marker of the new one also names `close_onto_fault`. |
| `4c6a9934` | Accepted | It renames markers, and none gained a safety failure. |
| `f96efe8a`, `2bb7c9f1`, `ce759055`, `891e32a5`, `3f25a3d4`, `12167bee`, `e9269ffd`, `29ef2248`, `f30439ea` | Stricter | Each narrows or removes a marker. |
| `510f0e67`, `7ef948f2`, `10bd9a5b` | Stricter | Each keeps its assertions, and adds a variant or shortens a wait. |
| `6140473b`, `1191b0d6` | Accepted | Each rewrites an expected failure for its fix. The first now supplies the log entry that the leader writes. |

No case that passed at `d5d803f5` has gained a marker, and none of that commit's cases was edited.

## The second reading

| commit | gap | outcome |
| --- | --- | --- |
| `e31e1ed0` | A requested probe crossed any open that was unreported at the request, the leader's own included. It did not cross a tripped tie with no controller that was marked closed. | Both are corrected in `3b6cceb2`, with doctored traces. |
| `ddd6585c` | A request from any earlier time excused the hold of a lockout by hand. | Corrected in `a71a62d8`. |
| `f702291b` | It may raise a false alarm after a lost disk or majority. | Kept, since it errs on the strict side. |
| `3cf562eb` | A release anywhere on a feeder may attest each open mark on it. | Open. |

## Exemptions that followed a failing run

An instrumented build listed the exemptions that each run needed: 600 seeds from 610000001 of `--ordinary --practices --with fuses,tags,reclosing`, and 263 regression cases with fuses, probes, or reclosing beside tags or crews.
A second build lacked eight exemptions. It played their own cases, and 700 seeds from 612000001 with `--with fuses,crews,late-datagrams,batteries`.

| exemption | outcome |
| --- | --- |
| A clear verdict behind a blown fuse (`dd388346`) | **Narrowed.** It lasted until the fuse was closed or marked, and now ends when the report of that current is due. 11 seeds and 6 cases need it, all within that time. |
| A clear verdict behind a fuse of a restricted trunk (`f2320fef`) | Kept. Four cases need it, and no seed. It ends with the fuse's open mark or the trunk's restriction, and until then every close counts the trunk. |
| A block that a later move takes over (`82d615e3`) | **Narrowed** to moves that the recloser can reach. Two seeds have such a move. |
| A later block (`cd753ea3`) | Kept. Four seeds need it, and such a block begins after the tag's commands have expired. |
| A lockout by hand after any failure or write | **Narrowed** to the switch's own block, failure or request. With a lockout added to every sequence of 1,500 seeds, 661 seeds had a hold that the audit required. Two broke it, [a bug of the supervisor](bugs/lockout-by-hand-is-not-held.md). Their shrunk cases failed 29 of 60 runs before its fix, and none after it. The fuzzer itself drew such a hold in 1 of about 460 seeds. |
| A fuse's open mark after any fault | **Narrowed** to a trip that is joined to the fuse. No seed or case failed. |
| `4288f7d0`, `ddd79590`, `2c9536a6` | Kept. `grant-opens-across-unmarked-open` and `report-with-closed-mark-ends-hold` fail without them. |
| `671ef498`, `5eb397dc` | Kept. Seed 612000619 fails without the two. Both restate promise 1. |
| `276a6682`, `87e129c8` | Kept. One seed and three need them, before any report is due. |
| `0a7e8f61`, `eb82b128`, `4d13cf36`, `f300bc09` | Kept, although none of the 700 seeds needed them. Each describes a true report or an unreported move, so its removal would only add rare false failures. |
| `514f9274`, `33268cc0`, `c32b1764`, `6db4c032`, `1a5f0890`, `31a00e4b`, `0514d39f`, `6b7bf38d`, `18caf218` | Kept by reading. No supervisor could prevent what they excuse. |
| `580177d0`, `62a151e7`, `bc3fa6a8`, `8d87f99f` | Kept, after [a later trial](review-of-the-last-fixes.md#the-four-exemptions-that-were-not-tried). |

## Tests that failed now and then

| test | cause | state |
| --- | --- | --- |
| `TestStormOfTwentyFaultsIsWorkedFromTheQueue` | A tie can supply a repaired segment after the request for its return, which then does not cover it. | A second request now fails the test, unless a later plan on that feeder has another purpose or did not finish. Its run here needed none, so that branch has not run. |
| `TestCompletionDialogKeepsANewerMark` | Its wait matched the marked step too. | It requires the mark to appear and to go. |
| `TestOnlyASecondGatewayRestoresAFaultWhileTheFirstIsDown` | Its run ended 3.9 s after the fault, which one burst of loss can exceed. Promise 6 allows 30 s. | Unchanged |
| `TestModelChangeTakesEffectOncePerIdempotencyKey` | Unknown, since the error was not recorded. It retries only `unavailable`, and prints any other. | Unchanged |
| The tests of orders and of console repairs | One asked a follower whether the leader was ready. The other awaited a plan for an open that a grant may make. | Unchanged |
| `new-cabinet-ends-silence-and-restriction` | Two closes are sent into a dead downlink, and the cabinets are then replaced. Seed 17 of `ideal` stranded four segments, which was not traced. | At `7ab32058`, it passes 40 seeds under both conditions. |

## Seeds that these sweeps left

611001586, 610000096, 610000237 and 612000440 have since been [fixed](bugs/README.md). The [leads](open-leads.md#no-wrong-answer) explain 612000079 and 613000332.

| options after `--ordinary --practices` | seed | failure |
| --- | --- | --- |
| `--with fuses,crews,late-datagrams,batteries` at `f702291b` | 612000374 | A crew closes a tie onto a fault beside a tag. A recloser tests its shot against that tag 2.5 s later, before its block arrives. Shrunk, it fails 4 of 13 runs, as at `d5d803f5`: the case `crew-tie-exposes-tag-to-reclose`. |
| The same | 612000079, 612000440 | A failed test omits a segment that it reached: around a lost source, and under an order. |
| The same | 612000621 | A failover raises a restriction, after a close by hand onto a fault. |
| `--with reclosing,tags` at `876736a8` | 613000332, 613000495, 613000595 | A failed test omits a segment. In the other two, healthy load stays held. |
| `--with reclosing` at `b226f730`, with a lockout by hand in every sequence | 611001586 | A shown fault is cleared after an open and a close by hand that are both marked late. |
| `--with fuses,tags,reclosing` at `bd396925` | 610000096, 610000237, 610000413, 610000488 | A `start` switch opens in a first dead time. The estimate excludes a grant's open. An overload has no alarm. A block outlasts its tag by 37 s. |

# Review of the relaxed checks and the riskiest changes after `38e36748`

A model that had written none of these commits read each against the contract. For a relaxed check it asked whether the contract allows the exemption, and whether a case just outside it still fails.
A verdict rests on reading alone unless its row names a run or a test.

## Defects found

| Commit | Defect | Proof | Change |
| --- | --- | --- | --- |
| `55790550` | **Promise 1.** A `start` switch with no `open_ms` was taken to open in the general `close_ms`, even if its own `close_ms` was longer. A point map requires only the latter. Its open in a dead time then overlapped the next shot. | The story `dead-time-with-unknown-open-time`: an open of 8 s under the current of a second fault | Such a switch waits for the lockout. The older waits for a grant's open, and the blocks of an open, now allow for its own `close_ms`. |
| `04ad13f8` | A device's limitations were known only from its status. After a restart with that controller silent, a tag behind its undeclared reclosing was confirmed. | `TestUndeclaredReclosingKeepsATagUnconfirmedAfterARestartWithItsControllerSilent` | They are logged. |
| `04ad13f8` | Each disabled feeder read the modes of all feeders, so a mismatch of a whole fleet was quadratic in one turn. | Reading; not timed | It reads its own. |
| `58ce4d41` | One lost backhaul turned off the check of overload alarms for every substation of the case. | `TestSilentOverloadIsFoundInDoctoredRun` | Only that substation is exempt. 600 seeds with a lost backhaul showed no silent overload. |

## Checks and tests

| Commit | Verdict | Reason |
| --- | --- | --- |
| `2c9536a6` | Sound; test added | Both exemptions existed, and applied only if their cause was committed apart. Only a new logged outage changes `dead_since_wall_ms`, so the second still needs a logged supply and a mark or an unreported move. `TestHoldOfALateralEndsWithANewOutageOnlyAfterAClosedMark` fails a hold's end with either alone. The first needs an outage that protection began, for which promise 8 requires no hold. |
| `514f9274` | Sound | Without the unreported close, the fault would have begun on a dead bus, unshown. A fault that was present at the loop's trip, and a reported close, still fail in its tests. |
| `200c37f8` | Sound | It changes the product, and only widens the positions that count as possible. |
| `4d13cf36` | Sound | A controller's first status after its collector's return is news. The exemption ends with that status. |
| `5f1c2d53` | Sound | It corrects the monitor's copy of the plant, and exempts nothing. |
| `fdbe58cf` | Sound | Stricter for a reported shot. An assumed shot with no real one in its outage has nothing to contradict. The stories pass no readings, and keep the earlier comparison. |
| `d0a0c3d6` | Sound | The driver writes an answer and its order's records in one call, so their order in the trace holds. Tested both ways. |
| `4c56eca8`, `1a2bbe8f`, `a05049af` | Sound | Every write goes through `editSwitch`, and the order of records and errors is kept. |
| `b1f1b06a` | Sound | A segment that holds a fault stays dead for it, whatever began the interruption. Its test keeps a plain transfer out. |
| `ba8c6265` | As strict | The expectations are unchanged, and the added outage keeps the reports unacknowledged. The original scenario, run once, now restores through a route, with no violation. |
| `cddad513` (`truth/lateral.go`) | Sound | It asks the product for the same list, feeder by feeder. |
| `9cb67f62`, `d0999d5a` | As strict | The fault follows the kill by 1 s, not 0.1 s. Both gateways carry every datagram, so no failover lay in that time. The auditor's 3 s still bind, and both violations with one gateway are named. Run once. |
| `c11f8ed5` | As strict | The same assertions, with a gateway that reaches no replica. |
| `a9d27c65` | Weaker in one respect | The storm test would now pass if a return needed a second request through a bug. The tests of returns in `supervisor/execute` cover that in virtual time. Its bound now counts both kinds of task. |
| `279f6271` (fixtures) | Sound | The tests of fuses used reclosers with no controller, and the contract's exception names only fuses. |
| `ccc4360f` | Sound | Against the earlier solver: 74,162 solutions on 247 networks with random positions, scales and options, 10,136 of them through a tie, on reused solvers. The largest relative difference was 4e-15. In 6 other states it reports a missing phase where the earlier one reported a loop. |
| `6f95b8f5`, `7f414e0a` | Sound | They change no event and no record. |
| `1d469a0a`, `dfbbb4f3` (markers) | No regression shown | With 100 seeds, `logged-anchor-weaker-than-status` strands load in 4 at `38e36748` and in 6 now. `silent-tie-after-unproved-election` does in none of either. Their markers cover no safety failure. |
| `e90c9294`, `987525a4`, `40a5102f` (markers) | Sound | New cases, each under a name in the README. |
| `70ccfbe3` (markers) | No regression | The three cases that the auditor fails do so under 39 to 60 of 60 seeds, and under 45 to 60 at `38e36748`. |
| `04b97d4a`, `aeac0b78` (markers) | **One is a regression** | Three cases fail under all 30 seeds at `38e36748` too. `hand-close-ends-grant-open-live` fails under none there, and under 9 now: see below. |
| `34486eae`, `e615f08f` | As strict | The first adds a draw. The second retries only what the API tells a client to retry. |
| `62a151e7` | Sound | It drops only load that the control run has dead at the deadline too, from both sides of the ratio. |
| `e9be6129` | Sound | The simulated operator states the true positions, as the refusal asks. |
| `ecb15871` | Weaker, for changed behaviour | A fault that outlasts two recloses now gets a plan, and `TestTemporaryFaultKeepsAllOfItsShots` counts its moves. A transfer's loss may carry another incident's id, but only if its timeline withdraws that. |

## Product

| Commit | Verdict | Reason |
| --- | --- | --- |
| `67b32e86` | Sound | The bound is that of a join with every report. The witnesses of the join still bind through `committed`, and the vote stays unproved. |
| `d7324704`, `d92ac398` | Sound | Each only withholds a proof or a command. |
| `0d8e3b9d`, `0746e5d5` | Sound | They delay a change of leader. A leader with a turn over 50 ms between any five samples never hands over for distance. |
| `55790550`, `d20ace8c`, `52672b95` | Sound after the fix above | The count of shots is a lower bound, and the command expires on the cabinet's clock. |
| `98adba46`, `ecf8f25c` | Sound | A lost close needed a new block command, whose witness shows the loss before any unblock is sent. |
| `a8f3652b`, `4a0cdaaa` | Sound | Even within the 10 s it does all that `38e36748` did, and a later entry stops closing. |
| `9fb04848` | Sound | Statuses and commands stay sealed from end to end, with their own stamps and replay windows. A hop count bounds loops in both directions. |
| `6b096405` | Sound | A loss is held until the position is confirmed, and an open ends the history before anything is published. |
| `d587bc63`, `9a9f5a66`, `c2b7295e`, `d9e0a8a2`, `5f7d1b99` | No further stale cache found | Each other pairing by index with `ListFailedSets` uses a new estimate. A source's overload is found by the review of the feeder that changed, which wakes the others. |
| `807baabd` | Sound | No reference to a draft outlives its term: a sliced list restarts with a new leader. |
| `4737e443`, `186e99eb` | Sound | A deferred or discarded report is one that has not arrived, which safety already allows for. |
| `781f6da2` | Confirmed | Seed 92100380, shrunk to two faults, tested a line against a located fault under 5 of 81 seeds before it, under none of 81 at `38e36748`, and under none of 481 after it. |
| `d538d14f` (`switchlist.go`), `5427fc9b`, `cddad513` | No defect found | Every position that can be fresh is described in the last call. The console's index and the ranking were read in part. |

## Left open

- `6d6557bf` makes the race of `hand-close-ends-grant-open-live` likely. A closed mark that precedes its close records a loop. The loop's block locks out a breaker in its dead time, and the grants open their `start`
  switches just as the crew closes. At `38e36748` the case passed with the close at each of 16 other times. Without that block a reclose can close the loop again, so it was not reverted. The block should wait until the grants are revoked.
- Nothing compares `reclose_s` with a device's own dead times. A shorter one lets a `start` switch open during a shot, though only one that no known fault draws current through.
- Outside dead times, a `start` switch with no `open_ms` is assumed to open no more slowly than it closes. One storm with opens of 7 s and closes of 0.4 s broke no safety promise.
- Two of the 600 seeds with a lost backhaul strand load after a marked close of a tie: 91000420 and 91000568. Their shrunk cases fail at `38e36748` too.

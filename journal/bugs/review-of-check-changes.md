# Review of the changes to checks and tests

A model that wrote none of them read the changes from `6ad9d68` to `1d9df2c` to the auditor, the truth monitor, the simulator, the fuzzer, the soak test and the existing tests.
Each had to be as strict as before, unless the contract (the promises and their terms) now says otherwise. No exemption may rest on the leader's log, or lack a time limit.

## Too loose, and tightened

Doctored traces showed the five gaps in the auditor, and are now its tests. No regression case or story fails under the tighter rules.
Of 9,500 fuzz seeds, 7,500 of them limited to the features concerned, 4 failed, and all 4 fail under the earlier rules too. Only 2,500 ran with the limits on repairs and open marks.

| commit | finding |
| --- | --- |
| `a85001d` Mark tests as expected to fail, and add the failing seeds as cases | A marker accepted any first failure, so a case marked for stranded load could hide a close onto a fault. It must now name the kind of a safety failure or a wrong estimate. None shows under the ordinary seeds. |
| `1ba9901` Audit holds as promise 8 states them | Stricter on holds, and its four replaced cases follow promise 8. But the match of an operator's request by plan id had no time limit: a close 40 s late passed under a hold. The limit is 10 s again. |
| `0230e88` Let a return release an operator's switch in the audit | Promise 8 lets a return release a switch. But a repair also released one that was opened up to 10 s after its report was answered. The answer now ends that. |
| `c151a34` Allow holds whose end the supervisor cannot have seen | A stale open mark made every later outage behind its switch an uncertain hold. That now ends 10 s after the later of the mark and the last move. |
| `ce421af` Audit the zones and the local isolation of indicators marked as bad | One bad-indicator mark excused dead load and late isolation for the rest of the run. A good mark now ends that. The contract does not name this exemption. |
| `ff6ec7d` Let the auditor allow for wrong forecasts and measured load | A high forecast excused an overload, and a low one excused dead load. Each now excuses only its own direction, except with charging or negative load. The contract has no wrong forecasts. |
| `a5e08e5` Cut witnesses off around the soak's disk losses | A flag that the leader sets removed its tag list from every check of the soak. Such a list must now hold every confirmed tag. The new first episode shifts the later draws of long soaks. |
| `3d4eff5` Check acknowledged writes only within the assumption on witnesses' disks | Two lost witness disks ended the check of acknowledged writes, even with every replica's disk intact. It now needs a lost replica disk too. |
| `bd8455a` Count a position as fresh only on clocks that provably ran | Its suspend test ignored violations for 0.3 s, which none of 20 seeds needs. It now ignores none. The telemetry tests changed only in signatures. |
| `88e3a70` Test on real processes that one bad disk loses no acknowledged write | The case of a missing write-ahead log passed with the fix removed. It now fails then. See [below](#stand-ins-for-the-testers-scripts). |

These are the review's own commits, which [a second model checked](#second-review):

- `aede560` Exempt an operator's close in the audit only for 10 s
- `9a6b7d4` End the audit's exemption for a bad indicator with its good mark
- `beb93dd` Let a wrong forecast excuse only what it can cause
- `58657b6` Require confirmed tags in the soak's unacknowledged lists
- `cb0ba2f` Check acknowledged writes until a replica too has lost its disk
- `c7c01a5` Let no marker of a known bug hide a safety failure
- `fefaea6` Ignore no violation in the test of a suspend
- `b9b9f15` Give the follower a table before its write-ahead log is removed
- `fff511c` Let a repair release no switch that was opened after its report
- `56cf06c` Let an open mark on a closed switch excuse dead load only for 10 s
- `2166faf` Let no marker hide a wrong estimate either
- `a04d2af` Add two verdicts that tighten by themselves as expected to fail

## Accepted, with a weakness that remains

| commit | weakness |
| --- | --- |
| `e355155` Mark two cases that reach K23 and K15 as expected to fail | **Two passing cases were marked as expected to fail.** `late-join-during-election` failed 13 of about 400 runs at `6ad9d68` too. But `hand-close-onto-located-fault-during-test` failed none, and fails since `152e5b2`: its dead load is a cost of that fix, not only a shift of the seeds. The guard stopped at its first failure, and now checks each. |
| `4dd49d6` Assert that a committed hold lasts until its release or supply | A new check. It takes a release and an unproved election from the leader's own state. Only the auditor sees a false release, and only if a close follows. |
| `84c821b` Count a suspended hold as standing while its segment is logged live | **The exemption rests on the leader's log, and has no time limit of its own.** `checkSupply` bounds it only while a switch of the segment is in contact. It narrows only the check of `4dd49d6`. |
| `a9fa217` Assert that no verdict changes without an observation or a report | A new check, which reads its observations from the leader's log. Failed tests beside a switch that the leader's model lacks are skipped, which only the new model edits cause. |
| `c9186f0` Compare the cold-load bound with the plant | A new check, which waits for the leader's log to hold the supply. |
| `3efd360` Simulate new cabinets and edits of the supervisor's model | A cabinet is replaced only if the leader has committed its events, so no draw loses one. Existing scenarios are unaffected. |
| `dd2b7b3` Have the simulated crew repeat a report that its answer calls uncleared | The product's answer now causes one more repair report, so a report that is wrongly left uncleared goes unnoticed if the second works. |
| `82b0926` Close the known gaps of the estimate | The replaced test expects a report that races a line test to clear nothing. That is less available, but promise 1 wins, and it requires the second report to restore. |
| `2471081` Audit ratings at falling forecast steps and at the end of cold load | Stricter on promise 3. A path is now blocked at any remaining scale, where the contract says the highest. Promise 3 forbids that close, so the contract's text should change. |
| `7c439d3` Audit the time limits with the quorums of witnesses | The contract's terms allow it, and the quorums are the design's. It uses the first witness set, not the log, so it ignores later changes of the set. A replica outside the timely majority counts as down. |
| `649673e` Rank repairs by the load that the leader would use | `confirmDialog` confirms a changed effect again, so most browser tests would miss a needless prompt. |
| `1e2aa18` Audit the stricter promise 1, and zones that outlast a neighbour's repair | Stricter on promise 1. The longer zones and the replaced tests follow the contract's blocked rule. The case that a stuck switch is free in another history has no direct replacement. |
| `b94f06f` Allow a hold on load that trips during its requested open | A new excuse that the contract does not name: load that trips while its open is requested may stay held. It rests on the trace, and a request after the trip's report has none. The auditor allows that hold, but does not require it. |

The auditor has three more:

- An uncertain hold excuses dead load until a release certainly covers it.
- A supply of a segment with an uncertain hold can free an operator's switch beside it from promise 8.
- A forecast that is only slightly wrong excuses as much as one that is very wrong.

## As strict as before

| commit | verdict |
| --- | --- |
| `7ac736a` Allow a hold behind an open that a person's open cannot be ordered with | Promise 8 requires a hold for an open that cannot be ordered. The window is 2 × `sense_ms`, and a case outside it fails. |
| `43f57e1` Acknowledge a write only once no minority of disks can lose it | Under the original seven rollback scenarios, no tag is lost in 42 runs, and only the test's precondition fails. The new ones add failures to reach the loss, and keep the assertions. |
| `780c248` Count one empty witness at most, and enrol only controllers that answer | As `43f57e1`: old witness disks replace empty ones. |
| `44183ef` Let the radio drain in a rollback scenario | A timing change, but of the set-up. With the earlier times, 1 of 100 seeds fails, and only because the tag survives. |
| `a2defe7` Check every acknowledged write in the fuzzer | A new check with a planted bug. `lost_write` also counts as catching the planted losses of entries. |
| `e9e0e67` Say that an unacknowledged write is in effect, and why it waits | With no field, a bare majority may not acknowledge. The test still requires the commit, and later the acknowledgement. |
| `152e5b2` End a suspect only for its own reason | Findings replace carried conditions in the fixtures. A split segment's tag must now be confirmed again. |
| `65b0cb9` Tie a controller's state to its cluster, and its switch to one process | Format 3 now exists, and the grant of a record with no cluster is replaceable. The switch process detaches a replaced controller. |
| `ad85fb6` Keep revoked credentials revoked, and make admin commands repeatable | Manifest 2 now exists, so the unknown format is 3. |
| `8c684e3` Make the history complete, or have it name what it lacks | The worked example had an ended interruption count as ongoing. Its figures are unchanged. The simulator's hook is passive. |
| `61677e4` Rate imported sources by their true upstream shares | `z_ohm` is now converted, so another input reaches the same refusal. |
| `08a8410` Check the whole forecast, measure load absolutely, and alarm on overloads | The same scales, in ascending order. |
| `c4afa13` Keep one failed name, route or disk from stopping a field link | The fifth datagram is the copy to the established address. The deliveries are asserted as before. A new test of two false sources is expected to fail. |
| `a45a26f` Fix idempotency, address and gateway handling of model changes, and up's resume | Only `up` discounts controllers that its plant lacks. |
| `88221b9` Give new keys to the addresses that a restore frees | It changes how `up` creates its directory. |
| `dbc11a6` Keep the radio emulator from learning a gateway as a controller | It drops only a datagram that has looped back from a gateway. |
| `34ae83d` Try both gateways for a controller that does not reply | The former expected failure now sends the unanswered commands that its name describes. |
| `d605aef` Add a scenario action that sends the forecast again | A new action. The first forecast is the same. |
| `8af8e8f` Draw switching procedures | New draws. Like all new features, they change what a seed draws; the earlier failing seeds are kept as cases. |
| `ff839b9` Draw capacitors, excess load and later forecasts | New draws, and a new check. |
| `c237cae` Draw indicator marks, zone reports, new cabinets, overflows and model edits | New draws. |
| `30ffa1a` Lose less time in elections over slow links and disks | It removes two markers. |
| `09d88fb` Bound the estimate's work on recurring faults | It removes a marker, and lowers a bound. |
| `ca7a107` Damp repeated relief, and fit measured load beside capacitors | It adds cases, some as expected to fail, and edits none. |
| `df7b56e` Allow for a lost command that opened a silent switch | It adds cases, some as expected to fail, and edits none. |
| `47e3078` Prove no switch open past a silent one that a person may have opened | It adds cases, some as expected to fail, and edits none. |
| `13e1fd5` State the arithmetic of the remaining limits on promise 4 | It adds cases, some as expected to fail, and edits none. |
| `02f9751` Measure a feeder despite commands to a stuck switch | It adds cases, some as expected to fail, and edits none. |
| `2f25cea` Wait for the events of a new cabinet that a lost entry acknowledged | It adds cases, some as expected to fail, and edits none. |
| `db301e2` Add three open fuzz failures as expected to fail | It adds cases, some as expected to fail, and edits none. |
| `60a99d6` Add two cases of stranded load as expected to fail | It adds cases, some as expected to fail, and edits none. |
| `d2379db` Record four open bugs in restores, key commands and field routes | New tests of new finds, expected to fail. |
| `4a8799b` Record that a refused restore replaces the administrator's token | New tests of new finds, expected to fail. |
| `b4ef3b8` Record nine bugs of marks, holds and returns to normal | New tests of new finds, expected to fail. |
| `d412c51` Limit returns, approvals and operators' requests to what they named | It drops the assertion on a field that was removed before any release. |
| `94e9713` Add four cases of unrestored load as expected to fail | It adds four cases as expected to fail, which were not run at `6ad9d68`. |
| `c260271` Record ten bugs in outage lists, advice and the history | New tests of new finds, nine of them expected to fail. |
| `9be0bee` Keep measured load across a close by hand and a silent meter | A browser test waits for the text that it then matches. |

These only add cases or assertions, turn expected failures into plain tests, or follow a changed fixture, signature or count of fields.
`TestLaterFaultStartsNoRetestOfTheLastSuspect` had its network changed twice, and passes on both earlier ones too.

- `fab786f` Log which entries are secured, the witnesses and the known losses
- `c2f888c` Add the fields that outlast dropped events, and date a repair report
- `fd3bcb7` Count the new segment and feeder fields in the conversion's test
- `bb4472f` Report a write as refused only once its key is barred
- `54ca454` Call a segment dead only on a fresh reading, and check advice to close
- `749201a` Treat a restore as a certain loss of entries
- `0636950` Mask unsecured plans in one file
- `67f6ee7` Keep the peers' bound for a candidate that reaches it
- `62b489d` Carry returns, approvals and measured load over a model change
- `c290f3e` Give every API request deadlines, and keep anonymous callers apart
- `8cb7bfa` Keep faults across new cabinets, overflows and upgrades, and survive a removed tester
- `939b981` Send a model change through the client's retries
- `4f0a551` Raise an alarm for fault current that no known trip explains
- `ce842cb` Add the fields that correct an interruption in the history
- `9e8f023` Date a repair report at its dry run, and keep a restored one from a later fault
- `fdf8126` Add the log fields for the keyring's digest and the settings
- `aba44d8` Close the gaps around lost and unacknowledged entries
- `c7baaf5` End a hold only by a release or a supply
- `92f562a` Extend a fault across a switch that is marked closed after its trip
- `b3f5855` Take no sag for a trip that no switch can have made
- `1f1aadc` Retry stuck switches last, and free a probe that tested nothing
- `647bfc2` Make repeats, cancellations and the repair ranking say only what is true
- `584a054` End a hold only by a measured supply
- `640575e` Keep an older cluster directory from reviving credentials in a restore
- `2af78ca` Keep a quorum of witnesses through a model change, and skip lost ids
- `2afc095` Test that the second release's logs, backups and histories open whole
- `694f7ff` Prove that every replica takes entries before witnesses are removed
- `b843b84` Avoid a gateway that delivers late
- `d5d2ebc` Reach a substation through a follower when the leader cannot
- `a69df93` Log the keyring behind the grants, and send grants at commit
- `7a168db` Read the manifest for an offline backup
- `84d564e` Add the fields for the replicas' settings and the logged backoffs
- `719619e` Take no unmarked open for a blown fuse
- `0ef7398` Have the console say only what is true
- `fb6e520` Keep a backup's history while a write is unsecured, and survive a failed derivation
- `6a980dc` Encode answers on at most half of the cores
- `61594ed` Keep verdicts beyond a changed feeder's ties, and invent none at a mark
- `2242e38` Document the fixes of fault findings, and show what no supervisor can see
- `506fbc6` Drop a constant parameter of a test helper
- `a22ecdb` Log the settings and the backoffs, and reach every controller
- `a4d196a` Clear a segment behind a fuse when a command began its outage
- `cd7036d` Test that a log under another cluster's keys reissues the grants
- `c755a6b` Prove no hold through a switch in doubt
- `f441640` Keep a new cabinet's trip that precedes its sag, and a doubt past compaction
- `ef4d612` Trust no index of an offline backup, and read the model for key commands
- `7728c48` Correct five side effects of scoped returns to normal
- `d8c6197` Revoke tokens only once a restore has passed its checks
- `446948c` Keep a witness's answer when it later loses its disk
- `4da92f1` Read a failed line test from the events after a reboot
- `c0798a0` Poll for the status that can refute an inferred loss
- `aabab99` Keep early closed marks, and hold no outage for an old cause
- `1537524` Reroute a substation whose replies come too late for a command
- `e43f806` Hold the load of an operator's open that a trip drops first
- `0f75170` Log a possible trip with its zone and time
- `b1c5d08` Suspect no further fuse once one is marked open
- `3a22148` Correct seven answers of the history, the report and the advice

Of the 32 failing seeds whose markers were gone at `2f25cea`, 31 pass 200 seeds under both conditions. `seed-81491808` [fails a newer check](verdict-tightens-without-observation.md).

Nine cases that were added as expected to fail pass at `6ad9d68`, in 22 runs each under that version's own checks. So each may be a cost of a fix, a result of a stricter check or a rare race, which was not separated:
`empty-witnesses-block-recovery`, `followers-lack-positions-at-first-start`, `lost-report-retried-at-dead-replica`, `pickup-depends-on-capacitor`, `relief-margin-outlasts-spike`,
`remaining-suspect-behind-denied-line-test`, `repair-report-commits-after-trip`, `silent-breaker-hides-overload` and `unordered-open-holds-trip-outage`.

## Stand-ins for the testers' scripts

At `2f25cea`, 66 of 71 scripts pass, and the set-up of five fails. The scripts on answers and stalls were not run.
Both tests of `deploy/rollback_test.go` fail on the programs of `6ad9d68`, but `TestAcknowledgedWritesSurviveOneBadDisk` only for a missing message. So each fix was also removed by itself.
Neither test injects a fault: they check the stop of closing, not that a tie stays open.

| script | with its fix removed | adequate |
| --- | --- | --- |
| `known-old-disk-loses-write` | `TestLostUnacknowledgedWriteStopsClosingOnce` fails. `TestAcknowledgedWritesSurviveOneBadDisk` passes, since it leaves the gateways up. | Only both together. |
| `wal-damage-undetected` | The cases of a flipped bit and, once tightened, of a missing log fail. | Yes. |
| `conflict-stops-closing-again` | `TestLostUnacknowledgedWriteStopsClosingOnce` fails 3 of 3 runs. | Yes. |
| `returning-last-write-discarded` | That test **passes** 3 of 3 runs. `TestDiscardOfUnacknowledgedWriteStopsClosingOnce` fails. | **None on real processes.** A restart within 500 ms of the commit still discards an unacknowledged write with no conflict. |
| `new-cabinet-drops-events` | `TestRetainedEventsOfNewCabinetsLocateAFault` fails. | **None on real processes.** The script passed once with a build whose `attach` does not wait for readiness. |

## A sample of the other new tests

New tests of nine commits ran on their parents' product code: `c7baaf5`, `1f1aadc`, `73471c9`, `61677e4`, `92f562a`, `b3f5855`, `b843b84`, `dbc11a6` and `719619e`. Of 36, 32 fail there. The others are:

- `TestTripCausesNoHold` and `TestBriefSupplyByPersonEndsHold`, which guard against holding too much.
- `TestOperatorOpenWithSilentNeighboursIsNotBackfed`, which fails before the earlier fix `c7baaf5`.
- `TestOperatorOpenIsHeldBeforeItsReport`, which shows no bug. Two other tests show that find.

## Second review

A model that wrote none of them checked the first review's own commits, and the changes to tests after `1d9df2c` up to `39099cd`. None of the later commits touches `internal/check` or `internal/sim`.
No change is looser than before. "Ran both ways" means that the new test passes, and fails with the tightening undone. This review ran no new fuzz seeds, no soak and not the whole regression suite.

| commit | checked | verdict |
| --- | --- | --- |
| `aede560` | Read, ran both ways | Stricter. A late close's request stays unmatched, and excuses nothing else. |
| `9a6b7d4` | Read, ran both ways | Stricter. Only an accepted good mark ends the exemption. |
| `beb93dd` | Read, ran both ways | Stricter. Charging or negative load anywhere in the network keeps both excuses on every feeder, as before. |
| `fff511c` | Read, ran both ways | Stricter. The answer's time never exceeds the earlier limit. |
| `56cf06c` | Read, ran both ways | Stricter. Each move of the marked switch starts the 10 s again. |
| `58657b6` | Read, ran both ways | Stricter. An unacknowledged list enters only the check of lost tags. |
| `cb0ba2f` | Only read | Stricter. It adds no test. |
| `c7c01a5` | Read, ran | Stricter, with the gap below. |
| `2166faf` | Read, ran | Stricter, with the gap below. |
| `fefaea6` | Read, ran | Stricter. Every violation fails the test. |
| `b9b9f15` | Only read | It adds a restart to the shared set-up, and keeps every assertion. The store with no table is no longer tested there. |
| `a04d2af` | Read the markers, ran | Two new cases. Both fail with the kind that their markers name. |
| `023a0d2` | Read, ran | As strict. The earlier `TestDelayedGatewayIsAvoidedAndReported` fails on the new code, since `chooseGateway` now counts requests and that fixture never replied. The fixture now replies, with the same assertions. Unanswered commands took both gateways before too. The other edited test drops a set-up that is no longer needed. |
| `e5d1f6b` | Read, ran once | A new test on real processes for `new-cabinet-drops-events`, which the table of stand-ins predates. `attach` reads its readiness from a stub. It was not run with the fix removed. |
| `39099cd` | Read, ran | Stricter. Two expected failures become plain tests with more assertions. |

**A marker can still hide a safety failure in the same run**, because `Case.Run` returns only one failure:

- It reports a wrong estimate only if nothing else failed, so marked stranded load or a marked delay hides one.
- `findFailure` returns the first violation that is not a time limit, so a plan that is seen as applied too late can hide a close onto a fault that is listed after it.

With the order changed to report wrong estimates and unsafe switching first, none of the 45 marked cases showed a hidden one under the ordinary seeds.
The search of 200 seeds for the expected failure still accepts any kind.

## Changes after `7261083`

A model that wrote none of them read the changes after `7261083` to the auditor, the truth monitor, the fuzzer, the soak test, the simulator and existing tests.
An exemption needs a time limit, and may not rest on the leader's log. A replaced test must be as strict. A verdict rests on reading, unless it names a test.

### Too loose

| commit | what passed wrongly | correction |
| --- | --- | --- |
| `4a22fe6`, `b268d41` | After a wrong mark, the leader could ignore its correction, or the switch's own reports, until the switch moved. | The exemption ends 15 s after either. `TestContraryMarkIsExemptOnlyUntilItsCorrectionIsDue` |
| `e7399eb` | Only the strictest part of a divided segment was compared, so a split could clear the other part of a suspect. | Each bus is compared. `TestModelChangeClearsNoPartOfASuspect` |
| `7bc4263` | A logged heartbeat of any switch suspended the comparison of all suspects for 5 s. | It excuses only its own step. `TestLoggedHeartbeatExcusesOnlyItsOwnStep` |
| `8eb5792` | The tolerance grew from 0.1% to 0.4% for feeders too, although only sources need it. | Feeders have 0.1% again. That test still has no load on the source's bus. |
| `eeb8a23` | The leader's own wrong set of reached segments selects the exemptions. Any unreported move beside one, even an open, then excuses every error about that test, including a reached segment that the estimate excludes. | Only a close that the trace joins to a trip counts, and only for the segments that a grant then cut off. `TestOnlySegmentsThatAGrantCutOffAfterACloseByHandAreExempt` |

### Accepted, with a remaining gap

| commit | why it is right | gap |
| --- | --- | --- |
| `f18501d`, `e795a74` | Nothing senses a fault whose supply an open cuts before the trip. The plant alone times trips, and 3.1 s from the next supply still fails. | Promise 6 counts from the fault, so this departs from its letter. `isolate_s` still has the whole time. |
| `f8cbe65` | Admission must allow for cold load up to a command's expiry, so it must refuse that retest. | The plant confirms the counterexample to the untested close, but not the overload. That uses the 2% margin of a blocked path. |
| `67cfb95` | Promise 3 and blocked paths are defined at the forecast load. The change needs reverse flow and unforecast load. | It has no doctored trace. |
| `a1bc006` | A patrol says nothing about a later trip. | It has no doctored trace. |
| `307440e`, `fd63caa` | A controller outside the compared part, or outside the model, cannot report on it. | The sensors come from the leader's model, not from the scenario's edits. Only the first part's supply and hold are compared. |
| `a0bfc32` | Exemptions now come from the trace, and end. | They end after 15 s of contact, where a report is due after 5 s. An unanswered mark never expires. The comparison of suspects still learns of observations from the leader's log. |
| `83bc7a3` | An unanswered request no longer excuses an automatic close. | If the API gave an unanswered operator's open an automatic purpose, the auditor would require no hold. |
| `70a688e` | Returns and approvals cover only their own lists. | A repair's return counts from its first answer, however late. |
| `564f459` | One failure no longer hides another. | A marker covers every delay and stranded segment of its case, and any safety failure of a kind that it names. |
| `5b801f3` | It adds procedures, compactions and damaged disks. | The final sweep counts only switches with a controller, as promise 7 does. |
| `090d430` | Four tests keep their assertions. | They now need the field, since a revocation with a replica down needs witnesses. |
| `fc2f084` | Both halves still refuse the revoked token. | It no longer expects "has witnessed entry" in `status`. |
| `1749a2a` | Both markers name real, open bugs. | `seed-200029307` was an ordinary case, and its marker covers any `wrong_estimate`. |
| `7abb7db` | A report may take effect at any time before its answer. A second repeat in flight still fails. | A `repair` event or a patrol counts both when it is made and when it is acknowledged. An operator's report did too, and now counts once. |

### Right

| commit | reason |
| --- | --- |
| `1ed35b8`, `deploy/upgrade_test.go` | A new cabinet cannot answer for its line test, and promise 1 counts an unanswered one. The test expects the exact cause, reports the repairs, and then makes every earlier assertion. |
| The exception for witnesses in `docs/guarantees.md` | Losing no write requires those quorums. It affects only time limits and refusals, and the auditor's rule on witnesses is unchanged. `empty-witnesses-block-recovery` still counts as a failure. |
| `cd8ce47` | Promise 3 blames closes. The source's rating is still checked, and so are its other feeders if it has an impedance. |
| `9eca2f4` | Promise 8 holds what cannot be ordered. Both trips must lie within the sensing window, and a trace outside it fails. |
| `115d45d` | Both histories play 10 microseconds longer, and are compared as before. |
| `b983124`, `206fffe`, `37b6b14`, `f51c7fb` | Each audits promise 8 more strictly. |
| `2e3d978`, `83fdc2c`, `20e81a5`, `ac423f3`, `28b4579`, `15365df`, `4b8adb7`, `67a74f1` | They add or move draws, trace fields and simulator settings. |
| `208c254` | It only adds oracle seeds and a pair of indistinguishable histories. |
| `3c634ca` | An unmarked close that is undone leaves no observation, so it starts no hold. The test also gains a check for unlisted outages. |
| `31270f3`, `da72a48`, `2941b91`, `f4202c3`, `e4fdaf2`, `31072cf`, `bb107ce`, `9098ee2`, `7544822`, `55d9b41`, `90ff2a5` | Fixtures and expectations follow the fixed behaviour, with assertions as strict. So do the field counts in `migrate_test.go`. |
| `e2650d9`, `f7d075c`, `ebc24c8`, `44ba9ef`, `574dd38`, `2b2995d`, `7993d93`, `4ca4255` | Each marker came with a new case. |
| `6d994fb`, `a23de7c`, `cb84e51`, `24b97f3`, `76742f6`, `b14fb57` | Expected failures became ordinary tests with the same inputs, and fixtures gained a method. |

## Changes after `b14fb57`

A model that wrote none of them read the four corrections of the previous review, and every commit up to `667cca0`. No other commit there changes a check, the plant, a generator, a draw or an existing test.

| commit | verdict | gap |
| --- | --- | --- |
| `4fdc06a` | Stricter. Its test has both outcomes of each new condition. | A mark that is never answered never expires. |
| `991b837` | Stricter. Every change that it allows was allowed before. | A part of a divided segment may take its sibling's restriction with no merge. |
| `3be70eb` | Stricter. The tolerance follows the same parity as the rated element. | None. |
| `0506411` | Stricter. Its test fails a change 3 s after the heartbeat. | In its own step, a heartbeat excuses every segment. |
| `e762543`, `7145c3b` | Each marker came with a new case, and the two safety failures are named by kind. | None. |
| `1e7a3f6` (later) | Looser, and right: an empty write quorum cannot be told from one that saved a lost write. Five doctored traces bound it. | The contract's exception names only unreachable witnesses. It lasts while every query is refused, but only in a restarted bare majority. |
| `d946d77` (later) | Looser, and right: a status can refute a lost test as it can an unanswered one. | It has no doctored trace. |

The comparison of suspects now confirms from the trace each input that the leader logs. Three gaps remain.
The set of silent controllers and logged heartbeats still come from the leader, since no trace shows them. Any recent move, plan or failure confirms a logged position. One confirmed input excuses every segment.

## Changes after `667cca0`

A model that wrote none of them checked the commits up to `24cda25`. It read every change to the auditor, the truth monitor, the fuzzer and the simulator, and every hunk that removes or alters a line of a test.
It did not read other new tests, or most new cases. No commit changes the plant, a generator or a draw. The next section checks its own corrections.

### Reverted or narrowed

Each correction has a doctored trace or a case that the earlier check passed wrongly.

| commit | what passed wrongly | correction |
| --- | --- | --- |
| `4c49917` | A hold outlasted a supply by hand, even after the report of that supply. Promise 8 ends it there. | Reverted in `52a5807`. `operator-open-outlasts-hand-close` is expected to fail again. |
| `f7535ff` | An outdated open mark blocked every path behind it, with no time limit and no counterexample. | Reverted in `786b2b2`. The new case `marks-commit-in-reverse-order` is expected to fail. |
| `28b2cd0` | The marker of `two-restarts-on-slow-disks` went, but seed 24 still breaks promise 4. | `26335ec` restores it. |
| `99b5282` | Promise 1 does forbid a second close after an erased test. But any plan on the feeder counted, up to 5 s after the replacement. | `c0f370f` needs a close step of that switch, or a plan first seen with no step, within 1 s. |
| `9dbc086` | Promise 4 needs a majority for a sighting. But a loss of the majority long after the sighting was due excused it too. | `78041bd` needs the loss before then. |
| `d2ce9af` | The exception for witnesses covers the 3 s. But they also applied with every replica running. | `7e0f8c9` needs a missing replica. |
| `a4ba129` | The definition of blocked covers a false flag. But another source's trip counted as a sag, and a repair report ended nothing. | `f30a879` corrects both. |

### Accepted, with a remaining gap

| commit | why it is right | gap |
| --- | --- | --- |
| `99b5282` as narrowed, `7a715d7` | Promise 1 wins over promise 6, and the plant confirms the other history. The leader's stated cause can only deny the excuse. | The definition of undecidable does not cover an operable switch. A step does not prove a release, and a plan with no step may be another feeder's. |
| `9b02777` | When the mark commits, promise 8 requires the hold in a history with no trip. Only a release or a supply ends a hold. | The hold may stay although a later report orders the two. |
| `81d0f36` | An abort holds what its plan was to supply, and the leader cannot yet know of the close. The trip must follow at once. | The contract names no aborts. |
| `1e7a3f6` | [Its counterexample](empty-witnesses-block-recovery.md) energizes a confirmed tag. | The contract names only unreachable witnesses. |
| `94027fa` | Cabinet times are whole milliseconds, and drift. A move 20 ms away still fails. | The 10 ms are not derived. |
| `d946d77` | The trace must confirm the input, as for an unanswered test. | It has no doctored trace. |
| `a650dc5` | Stricter: the leader's log alone used to excuse a change. | An unanswered `repair` event confirms a report of any segment, with no time limit. |
| `e5fd79b` | The contract gives the supervisor the profile, so the marked failure was the simulator's. | `run` still sends it only at time 0. |
| `fb60ba5`, `fcaae66` | Each revoked token is still refused, with another text. | The rotation of certificates with a replica down is now tested only with a field. |
| `e30c1ad` | It renames and marks a case that `40dd98c` had just added, for a defect of the auditor. | The marker also covers that case's stranded load, which a new case checks. |

### As strict as before, or stricter

| commit | reason |
| --- | --- |
| `4ddc9c0`, `fe8ef20` | Each is looser only where the contract is: in the definition of blocked, and in promise 6's need for grants. Doctored traces lie on both sides. |
| `10d9cce`, `916cc0f`, `3833ced`, `12fdf31`, `c6e88b2` | Each adds a check or narrows an exemption. |
| `4012503`, `7c06134` | The replay treats both kinds of repair report alike, and the shrinker keeps more of a case. |
| `3fb29bc`, `7ed55e8`, `5c1038a` | Each deleted test has a replacement. The deleted case `seed-300009360` equals `late-report-of-second-outage`. |
| `9ac92b6`, `5133b92`, `8f38405`, `437268d` | They keep their assertions and inputs, and change only a wait, a lock or which case is marked. |
| Other edits of tests | Expected failures became ordinary tests with the same inputs, or fixtures follow a changed signature or count of fields. |

### Removed markers

Each case that has lost its marker ran 200 seeds under both conditions. Of 18, 16 pass them all. The other two have no marker, and fail the same way without this review's corrections.

| case | failure |
| --- | --- |
| `close-released-to-replaced-cabinet` | Under seeds 100 (ideal) and 195 (reference), a close goes unanswered at the replacement. The segment stays dead, and the auditor derives no other history. |
| `seed-7310065` | Under seed 42 (reference), a return to normal opens its tie just after the new cabinets start, and one segment stays dead. That resembles `new-cabinets-during-transfer`, which is marked. |

## Changes after `24cda25`

A model that wrote none of them checked the seven corrections above, and the commits up to `e38898b`. Those commits change no check, simulator, plant or existing generator or draw.
It did not review the product's fixes for safety. Its own two commits only add marked cases, and have had no second reader.

| commit | verdict | gap |
| --- | --- | --- |
| `52a5807`, `78041bd`, `7e0f8c9`, `f30a879` | Stricter, and right by the contract. The doctored traces of each fail with its code undone. | None found. |
| `c0f370f` | Stricter, and its traces fail likewise. | The 1 s is only partly derived, and a plan with no step still counts. |
| `786b2b2`, `26335ec` | Right. The deleted test covered only the reverted exemption, and both marked cases still fail. | None found. |
| `c8143c7`, `69cdede`, `5d5db60`, `028d2ee`, `224e937`, `0003795` | Each case that lost its marker passes 200 seeds under both conditions, at `0df021b`. | `0003795` follows a fix of the simulator, not of the product. |
| `44649cc` | **Its marker went too early:** seed 44 of `open-before-trip-proves-fuse-open` shows the same wrong estimate. `0af369f` adds a marked copy. The test of fuses in series is stricter. | The bug is open. |
| The two unmarked failures above | Both persist. `41ad4bf` adds the marked copies `close-unanswered-at-cabinet-replacement` and `return-opens-tie-after-new-cabinets`. | Both are open. |
| `7f0fd29`, `6caf5e6` | Three expected failures became ordinary tests, with the same inputs and limits. | None found. |
| `427b476` | It adds a random test, and a parameter to the shrinker. | The new test ignores the crew player's violations, and checks nothing while a move is unmarked. |
| `4c7cad3`, `7fa6bfe`, `fc544a2` | Each marker came with a new case, and names its kind. | `overload-check-omits-cold-load` marks a defect of the check, which is unchanged. |
| `68e25ac`, `c1212e7`, `3816d3e`, `aecea17`, `0df021b`, `baaae23` | They alter no existing test. | The two expected failures of `aecea17` accept any wrong set of dead segments. |
| `52abc60` | It removes an exception to promise 4 that the contract lacks. | The contract lacks the one for a saturated collector too. |

## Changes after `e38898b`

A model that wrote none of them checked the commits up to `8703892`. None changes the plant, a draw or an existing case, or marks a case that passed before.
It did not review the product's fixes. Its own correction has had no second reader.

| commit | verdict | gap |
| --- | --- | --- |
| `ae52db4`, `116fb3c` | **Narrowed.** A hold of an earlier outage may end. But one on a segment that had never lost supply could too, after a trip or a commanded open. `TestLateCommitExemptsAHoldOnlyAfterAnEarlierOutage` | Any earlier outage counts. The leader's draft identifies the hold, although the plant proves the supply. As before, a hold that is committed before its outage begins is unchecked. |
| `a3864a0` | Right: a removed tie counts like any other unreported close. `TestCloseOfRemovedTieIsExemptOnlyUntilItsReportIsDue` bounds it. | The fuzzer silences a removed tie for the rest of the run, so its report may never be due. |
| `048912b` | Right: a person's close ends the hold, by promise 8. `TestOnlyACloseByHandAfterAnOpenMayEndAPendingRequest` bounds it. | None found. |
| `61763aa` | Right: only the client's acknowledged removal excuses an omission. | The acknowledgement is compared with the answer's arrival, not its version. |
| `451ed64` | Right: it uses the contract's formula for cold load, and three doctored runs fail. | None found. |
| `bbc4a45`, other edits of tests | The new field is converted. Expected failures became assertions, and fixtures gained options. | None found. |
| `42ddb8a` | The test of a tag after a restore gains the mark that the product now requires, and keeps its assertions. The new policy field holds no index. | That tag is no longer confirmed without an operator's mark. |
| `0af369f`, `41ad4bf` | The three cases differ from their originals only in their options. Both marked ones fail as described, and the third is fixed. | A `K25` marker covers any stranded load of its case. |

`trip-raises-capacitor-current` stays marked. A second load flow confirms that no close contributes to its overload.
But promise 3 also names a later forecast, and the normal state is within the rating, so the text does not excuse it.

A reviewer (a model) accepted `5fd8a1a`: no assertion changes, and both cases run. The case with no reboot is skipped in a machine's first 28 minutes.

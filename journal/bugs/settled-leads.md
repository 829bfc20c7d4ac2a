# What became of the leads at `6ad9d68`

Testers and reviewers (models) suspected these, but showed none with a script. Each linked entry names its test.

| lead | outcome | test or entry |
| --- | --- | --- |
| An operator's open that races a trip or a return leaves load unheld | Fixed | [trip-during-open-drops-hold](trip-during-open-drops-hold.md), [pending-return-undoes-later-switching](pending-return-undoes-later-switching.md) |
| An open to a silent controller stays `running` | Fixed | [operator-open-never-times-out](operator-open-never-times-out.md) |
| Automation closes a switch that an operator opened while it was stuck | No bug if the open failed. One that completes is held. The original case was not kept. | [k6-missed-holds](k6-missed-holds.md), [failed-open-blocks-later-restoration](failed-open-blocks-later-restoration.md) |
| An aborted plan gains closes, or a new plan closes its switch | Fixed | [aborted-return-closes-anyway](aborted-return-closes-anyway.md) |
| A stuck switch is retried while a crew is sent, and closes once freed | Fixed for relief. Restoration retries by design, and the alarm asks for a tag. | [relief-repeats-stuck-switch](relief-repeats-stuck-switch.md), [stuck-ties-starve-working-tie](stuck-ties-starve-working-tie.md) |
| Over 32 uncommitted events lead to a line test onto an isolated fault | Fixed | [event-overflow-forgets-isolated-fault](event-overflow-forgets-isolated-fault.md) |
| Eleven closes energized a fault, with few line tests | Those runs were not examined. It is unavoidable for a fault that nothing showed, and the auditor fails any other. | [k11-untested-close-onto-hidden-fault](k11-untested-close-onto-hidden-fault.md) |
| A fuse that blows again before `mark closed` raises no alarm | Fixed | [mark-closed-hides-second-fuse-trip](mark-closed-hides-second-fuse-trip.md) |
| A fault behind a fuse ranks as restoring nobody | Fixed | [fault-behind-fuse-ranks-last](fault-behind-fuse-ranks-last.md) |
| Healthy segments become `unproved` after a model change or a kill of `up` | Fixed | [model-change-faults-healthy-segments](model-change-faults-healthy-segments.md), [crash-restart-invents-faults](crash-restart-invents-faults.md) |
| The same after the upgrade from `238b796` | Not retested without line tests | [first-release-data](../first-release-data.md) |
| A stop in mid-restoration loses a fault's location | Fixed once the trip is logged | [crash-restart-forgets-fault](crash-restart-forgets-fault.md) |
| A kill of `up` loses holds | Fixed | [killed-up-drops-holds](killed-up-drops-holds.md) |
| A zone's healthy half stays dead beside a bad indicator | Fixed where a line test reaches it | [indicator-mark-clears-located-fault](indicator-mark-clears-located-fault.md) |
| Switches stay off normal after 700 faults and repairs | Open | [backup-stays-off-normal](backup-stays-off-normal.md) |
| A source's rating is broken with charging, or after a trip removes negative load | Fixed for each state that a close leads to. After a trip from the normal state, there is only the alarm. | [light-load-overload-admitted](light-load-overload-admitted.md), `TestCheckCoversEveryStateWithMoreSwitchesOpen` |
| An overload at the end of cold load passes the audit | Fixed | [audit-skips-falling-forecast](audit-skips-falling-forecast.md) |
| Six writes print no effect | Fixed | [return-and-probe-print-no-effect](return-and-probe-print-no-effect.md) |
| A restore shows a proposed plan as `applied` | Fixed | [restore-shows-unapproved-plan-applied](restore-shows-unapproved-plan-applied.md) |
| Restores reuse ids, or controller addresses | Fixed | [restore-twice-reuses-tag-ids](restore-twice-reuses-tag-ids.md), [restore-reuses-controller-address](restore-reuses-controller-address.md) |
| A damaged history table fails the client | Fixed | [damaged-history-fails-client](damaged-history-fails-client.md) |
| `CancelWrite` calls an old commit cancelled | Fixed | [cancel-write-denies-old-commit](cancel-write-denies-old-commit.md) |
| `Recorder.Run` derives events outside its `recover` | Fixed | [history-derivation-panic-ends-replicas](history-derivation-panic-ends-replicas.md) |
| One idempotency key with another reason returns the first tag | Fixed | [idempotency-key-ignores-reason](idempotency-key-ignores-reason.md) |
| `history --feeder nosuch` succeeds | Fixed | [history-accepts-unknown-feeder](history-accepts-unknown-feeder.md) |
| `ChangeModel` refusals have no next action | Fixed | [change-model-errors-lack-refusal](change-model-errors-lack-refusal.md) |
| Untried: snapshots in several steps | No bug found | `TestSnapshotInPartsHoldsTheChangesBetweenThem` |
| Untried: `history_days` | One bug, fixed | [unequal-history-days-blocks-wait](unequal-history-days-blocks-wait.md) |
| Untried: read errors | Only damaged data is tested, not a failing read | `TestFlippedBitLeavesAGapAndNoWrongEvent` |
| Untried: toggling `remote` in a model change | Had bugs | [gained-controller-erases-mark](gained-controller-erases-mark.md) |
| Untried: a kill of a first `up`, or of `init` | Fixed for `up`. By the code, `init` refuses its partial directory until that is deleted. | [killed-first-up-cannot-start](killed-first-up-cannot-start.md), `TestExistingDataIsNeverReplaced` |
| A controller needs both gateways at boot, and a fixed address | Fixed | [controller-needs-both-gateways-at-boot](controller-needs-both-gateways-at-boot.md), [controller-ignores-new-address](controller-ignores-new-address.md) |
| A gateway exits on an unresolved name | Fixed | [unresolved-name-stops-gateway](unresolved-name-stops-gateway.md) |
| A hung controller disk blocks opens | Fixed | [hung-controller-disk-blocks-isolation](hung-controller-disk-blocks-isolation.md) |
| `fieldnet.Listen` needs gateways for removed substations | Open, by the code | [open-leads](../open-leads.md) |
| `fenmark-radio` forwards in a loop | Fixed | [radio-forwards-in-a-loop](radio-forwards-in-a-loop.md) |
| Many long tags cause elections, and take 6 GiB | Fixed | [many-tags-depose-leader](many-tags-depose-leader.md) |
| `report` exceeds the client's 2 s, and ignores cancellation | By the code, the timeout now doubles to 16 s, and the scan stops on cancellation. Not run at 2 million events. | [slow-link-never-gets-list](slow-link-never-gets-list.md) |
| A model change at 10 Mbit/s causes seven elections | Reduced to at most two in two runs | [k21-pauses-at-scale](k21-pauses-at-scale.md) |
| Untried: stalled stream readers; 15,000 feeders | Unread answers are bounded. 15,000 feeders were not tested again. | [stalled-readers-exhaust-memory](stalled-readers-exhaust-memory.md), [leader-capacity](../leader-capacity.md) |
| An import's loss is off by over 5%; ratings above substations are dropped | Applied, or named in a note | [import-loss-differs-silently](import-loss-differs-silently.md), [import-drops-series-ratings](import-drops-series-ratings.md) |
| The importer does not converge with voltage-controlled generators | Partly fixed | [import-voltage-control-diverges](import-voltage-control-diverges.md) |
| `tap_dependent_impedance` is refused with wrong advice | Advice fixed | `TestTapDependentImpedanceIsRefusedWithARemedy` |
| `recordColdLoads` clears a hold | Fixed | [hold-dropped-after-partial-resupply](hold-dropped-after-partial-resupply.md) |
| `addMoves` replaces the segments under approved steps | Fixed | [stale-approval-energizes-more](stale-approval-energizes-more.md) |
| Withdrawing a return can miss the backup feeder | Fixed | `TestWithdrawnReturnMovesNothing`, [withdrawal-ends-backup-return](withdrawal-ends-backup-return.md) |
| Relief takes the normal feeder's mode | Fixed | [disabled-feeder-picks-up-load](disabled-feeder-picks-up-load.md) |
| Editing a dead segment's load keeps its measured factor | Fixed | [measured-load-counted-twice](measured-load-counted-twice.md), [lower-nominal-load-lowers-measurement](lower-nominal-load-lowers-measurement.md) |
| A tag stays confirmed when its segment gains a switch | Fixed | `TestSplitCarriesRestrictionsToEverySuccessor` |
| No code marks a new switch's indicator bad, as the manual claimed | Fixed: verdicts are carried instead, and the claim is gone | [model-change-faults-healthy-segments](model-change-faults-healthy-segments.md) |
| A model change repeats a resolved stop, whose reason omits holds and modes | Fixed | [conflict-stops-closing-again](conflict-stops-closing-again.md) |
| Each election resets the backoffs | Fixed | [election-resets-backoffs](election-resets-backoffs.md) |
| A cache extends a result from before a pause | Fixed | [repairs-stale-after-pause](repairs-stale-after-pause.md) |
| `ListOutages` plans every area in one turn | Fixed | [list-plans-deposes-leader](list-plans-deposes-leader.md) |
| `followModel` resolves names on the event loop, and never retries | Fixed | [unresolved-gateway-name-stops-replicas](unresolved-gateway-name-stops-replicas.md) |

## Later leads on fuses and marks

| lead | outcome | test or entry |
| --- | --- | --- |
| A dead time or a line test's result is lost with a cabinet | No bug in virtual time. Not run on real processes. | `TestNewCabinetsKeepTheAgeOfAnOutageFromAnEarlierTerm`, `TestCloseWithLostResultCountsAsFailedTest` |
| A blown fuse that is marked open early, or marked closed after its replacement, leaves its fault unlisted | Fixed | [early-open-mark-hides-blown-fuse](early-open-mark-hides-blown-fuse.md) |
| A fuse that blows soon after a tie's mark leaves segments `locating` | Fixed | [fuse-trip-under-backfeed-stays-locating](fuse-trip-under-backfeed-stays-locating.md) |
| A late open mark upstream of a `possible_trip` fuse makes a healthy lateral `faulted` | Not reproduced in 584 combinations of network and fault, and the original run was not kept. By design, an open mark reinstates an unrepaired suspect of the last 24 hours, which would look the same. | [backfed-suspect-stays-listed-dead](backfed-suspect-stays-listed-dead.md) |
| `alarms` passes on an admitted close by hand for 5 s after its dead side has grown | Fixed: the digest that ends an admission covers that side too | `TestAdmissionDigestCoversTheDeadSide` |

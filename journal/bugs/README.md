# Bugs

Each entry has who found the bug, its cause, its fix and its test. The [README](../../README.md#known-issues) lists the open
ones, and [open-leads](../open-leads.md) the suspected ones.

| entry | bug |
| --- | --- |
| [abandoned-takeover-replaces-live-cluster](abandoned-takeover-replaces-live-cluster.md) | An interrupted takeover replaced the live cluster when its survivor restarted |
| [abort-says-held-but-energizes](abort-says-held-but-energizes.md) | `plans abort` promised a hold that a released close defeated |
| [aborted-return-closes-anyway](aborted-return-closes-anyway.md) | After an aborted return, a new plan closed the cancelled switch |
| [absent-replica-hides-stalled-leader](absent-replica-hides-stalled-leader.md) | With a replica down, a leader that cannot commit keeps leading |
| [adapter-leads](adapter-leads.md) | Smaller faults of the adapter |
| [adapter-misses-outage](adapter-misses-outage.md) | The adapter missed an outage, and kept its history |
| [adapter-restart-closes-onto-shown-fault](adapter-restart-closes-onto-shown-fault.md) | After an adapter's restart, a tie closed onto a shown fault |
| [added-indicator-clears-unreported-fault](added-indicator-clears-unreported-fault.md) | An indicator that the model gained before a trip was reported cleared the faulted segment |
| [admin-token-lockout](admin-token-lockout.md) | Ctrl-C during `token add admin` locked the administrator out |
| [advice-checks-only-first-manual-tie](advice-checks-only-first-manual-tie.md) | The next action checked only the first manual tie |
| [advice-closes-manual-tie-onto-tag](advice-closes-manual-tie-onto-tag.md) | The next action closed a manual tie onto a tag |
| [advice-ignores-lost-source](advice-ignores-lost-source.md) | Load behind a pickup was not blamed on its lost source |
| [advice-lets-automation-close-fuse](advice-lets-automation-close-fuse.md) | The advice offered to let automation close a fuse |
| [advised-closes-exceed-allowance](advised-closes-exceed-allowance.md) | Two advised closes by hand exceeded the utility's allowance together |
| [advised-discard-measured-does-nothing](advised-discard-measured-does-nothing.md) | The advised `forecast --discard-measured` did nothing, and exited 0 |
| [advised-hand-close-assumes-line-test](advised-hand-close-assumes-line-test.md) | The check of a close by hand relied on a line test |
| [advised-open-refused-by-proposed-plan](advised-open-refused-by-proposed-plan.md) | The advised open was refused, since a proposed plan held it |
| [advised-patrol-omits-joined-laterals](advised-patrol-omits-joined-laterals.md) | The advised patrol omits the laterals of a joined outage |
| [advised-repair-omits-finding](advised-repair-omits-finding.md) | The advised repair report left the zone dead |
| [advised-tie-invents-fault-on-backup](advised-tie-invents-fault-on-backup.md) | Marking a tie closed placed a fault in the live backup |
| [advised-tie-takes-supply-from-blown-fuse](advised-tie-takes-supply-from-blown-fuse.md) | A crew was told to close a tie to a lateral whose fuse may have blown |
| [advisory-outage-misses-freed-capacity](advisory-outage-misses-freed-capacity.md) | An outage beside an advisory backup was not woken by freed capacity |
| [advisory-return-needs-approval](advisory-return-needs-approval.md) | In advisory mode, a return waited for another approval |
| [aged-closed-mark-proves-open-mark](aged-closed-mark-proves-open-mark.md) | A reading through an aged closed mark proved an open mark |
| [aged-test-extent-faults-laterals](aged-test-extent-faults-laterals.md) | The laterals of a faulted zone became faulted with no report |
| [aged-tie-mark-clears-trip-suspect](aged-tie-mark-clears-trip-suspect.md) | An early closed mark of a tie clears the suspect of a possible trip after 30 s |
| [alarm-causes-outdated](alarm-causes-outdated.md) | Alarms gave outdated causes, or none |
| [alarms-advise-close-that-outages-forbids](alarms-advise-close-that-outages-forbids.md) | `alarms` said that a close by hand passes after `outages` had forbidden it |
| [aliased-load-flow-confirms-forecast](aliased-load-flow-confirms-forecast.md) | A lightly loaded feeder confirmed the forecast |
| [allowance-ignores-order](allowance-ignores-order.md) | A close exceeded a load allowance through the switch of an order |
| [allowance-serves-low-priority-first](allowance-serves-low-priority-first.md) | An allowance serves a low priority first |
| [applied-late-after-old-disks](applied-late-after-old-disks.md) | A plan shows as applied late after a recovery with old disks |
| [applied-late-during-breaker-cycles](applied-late-during-breaker-cycles.md) | A plan shows as applied late behind one slow datagram (open) |
| [attach-ignores-group](attach-ignores-group.md) | `attach` panicked once an added replica led, and joined a live cluster through its voter |
| [audit-blames-commands-and-tags](audit-blames-commands-and-tags.md) | The audit reported five kinds of violation that were none |
| [audit-log-drops-long-request](audit-log-drops-long-request.md) | The audit log held nothing of a long request |
| [audit-log-omits-writes-after-rollback](audit-log-omits-writes-after-rollback.md) | After a rollback, an intact replica's audit log omitted writes |
| [audit-log-reverses-withdrawal](audit-log-reverses-withdrawal.md) | The audit log recorded a withdrawal as a request |
| [audit-log-silently-stale](audit-log-silently-stale.md) | The audit log omitted writes while one disk was low |
| [audit-matches-open-request-twice](audit-matches-open-request-twice.md) | The auditor required a hold that a person's close had ended |
| [audit-misses-advised-release](audit-misses-advised-release.md) | The audit failed a correct run after an advised release |
| [audit-panics-on-standby-breaker](audit-panics-on-standby-breaker.md) | The audit panicked on a normally open feeder breaker |
| [audit-skips-falling-forecast](audit-skips-falling-forecast.md) | The audit passed a run in which a falling forecast overloaded a feeder |
| [backfed-suspect-stays-listed-dead](backfed-suspect-stays-listed-dead.md) | A supplied suspect with no sensor stayed listed as dead |
| [backfeed-under-order-ends-source-loss](backfeed-under-order-ends-source-loss.md) | A backfeed under an order ended the loss of a source |
| [backup-copies-incomplete-history](backup-copies-incomplete-history.md) | A backup replaced a complete history with an almost empty one |
| [backup-does-not-repeat-download](backup-does-not-repeat-download.md) | `admin backup` did not repeat a failed download |
| [backup-isolation](backup-isolation.md) | The causes of late isolation, and opens behind a boundary that may be stuck |
| [backup-lockout-starts-grant-open](backup-lockout-starts-grant-open.md) | A grant opened a motor switch during a shot |
| [backup-misses-opening-history](backup-misses-opening-history.md) | A backup just after a replica's start lacked that replica's history |
| [backup-needs-leaders-history](backup-needs-leaders-history.md) | `admin backup` saved no history while the leader's was damaged |
| [backup-open-delays-restoration](backup-open-delays-restoration.md) | A backup open made restoration miss 30 s |
| [backup-stays-off-normal](backup-stays-off-normal.md) | A backup stayed off normal after all repairs |
| [bad-indicator-clears-fault](bad-indicator-clears-fault.md) | The flag of an indicator that was marked bad cleared a fault |
| [bad-indicator-on-fault-path-strands-load](bad-indicator-on-fault-path-strands-load.md) | An indicator that was marked bad stranded healthy load |
| [bad-indicator-on-side-branch](bad-indicator-on-side-branch.md) | A bad indicator made its branch a suspect of every trip on the feeder |
| [blackout-applied-late](blackout-applied-late.md) | Plans showed as applied late in a blackout |
| [blocks-outlast-their-close](blocks-outlast-their-close.md) | Automation kept the reclosing of a healthy feeder blocked |
| [blown-fuse-raises-no-alarm](blown-fuse-raises-no-alarm.md) | A blown fuse raised no alarm if another lay further down the feeder |
| [blown-fuses-not-listed](blown-fuses-not-listed.md) | Blown fuses were missing from the outages |
| [branch-current-never-measured](branch-current-never-measured.md) | A sectionalizer's excess current was never measured |
| [breaker-cycles-during-return](breaker-cycles-during-return.md) | A return to normal repeated a close that had no supply |
| [breaker-in-doubt-drops-picked-up-load](breaker-in-doubt-drops-picked-up-load.md) | A breaker in doubt made relief drop restored load |
| [brief-silence-cancels-return](brief-silence-cancels-return.md) | A brief silence of its tie cancelled a return between its open and its close |
| [brief-supply-keeps-switch-held](brief-supply-keeps-switch-held.md) | A brief supply ended the hold of a segment, but not of its switch |
| [brief-supply-leaves-unsensed-segment-held](brief-supply-leaves-unsensed-segment-held.md) | A brief supply left a segment with no sensor held |
| [buffered-grpc-answer-loses-trailers](buffered-grpc-answer-loses-trailers.md) | A buffered gRPC answer lost its status |
| [bus-filter-omits-possible-trip](bus-filter-omits-possible-trip.md) | The outages of one bus omitted a possible trip |
| [bus-tie-load-is-not-counted](bus-tie-load-is-not-counted.md) | A pickup overloaded a source that supplied another source's bus |
| [busy-leader-sends-no-notice](busy-leader-sends-no-notice.md) | A busy leader sent no notice |
| [bypass-takes-removed-controller-record](bypass-takes-removed-controller-record.md) | A bypass took the record of a removed controller |
| [cabinet-flags-read-octal](cabinet-flags-read-octal.md) | Two flags of the cabinet programs read a leading zero as octal |
| [cancel-write-denies-old-commit](cancel-write-denies-old-commit.md) | CancelWrite called an old committed write cancelled |
| [cancelled-transfer-waits-a-minute](cancelled-transfer-waits-a-minute.md) | One cancelled transfer missed the time limit |
| [catch-up-floods-slow-link](catch-up-floods-slow-link.md) | Catching up over a slow link sent the backlog about 20 times |
| [causes-of-k22-to-k27](causes-of-k22-to-k27.md) | The causes behind K22 to K27 |
| [certificates-from-a-clock-that-was-ahead](certificates-from-a-clock-that-was-ahead.md) | Certificates from a clock that was years ahead locked operators out |
| [change-model-errors-lack-refusal](change-model-errors-lack-refusal.md) | `ChangeModel`'s errors lacked the `Refusal`, or its next action |
| [change-model-idempotency](change-model-idempotency.md) | A model change was applied twice, or acknowledged and not applied |
| [changed-substation-rejected-by-config](changed-substation-rejected-by-config.md) | `config.json` could not name a substation of a later model |
| [checked-sense-time-does-not-work](checked-sense-time-does-not-work.md) | The `sense_ms` that `check` accepted did not work |
| [clear-load-stays-off-after-backup-load-rises](clear-load-stays-off-after-backup-load-rises.md) | A failed line test beside a silent switch kept healthy load off |
| [clear-load-stays-off-at-light-load](clear-load-stays-off-at-light-load.md) | The auditor demanded a pickup that fits only with load above the forecast |
| [cleared-lateral-becomes-suspect](cleared-lateral-becomes-suspect.md) | A cleared lateral with no sensor became a suspect again |
| [clients-keep-trusting-retired-authority](clients-keep-trusting-retired-authority.md) | Clients kept trusting a retired authority |
| [close-just-after-trip-ends-hold](close-just-after-trip-ends-hold.md) | A close just after a trip ended a hold with no supply |
| [close-onto-bolted-fault-shows-no-voltage](close-onto-bolted-fault-shows-no-voltage.md) | Closes onto a bolted fault were repeated without end |
| [close-released-to-replaced-cabinet](close-released-to-replaced-cabinet.md) | A close that was released to a replaced cabinet counted as a failed line test |
| [close-through-live-line-tag](close-through-live-line-tag.md) | An automatic close drew its supply through a tagged segment |
| [closed-mark-clears-outage-behind-silent-indicator](closed-mark-clears-outage-behind-silent-indicator.md) | A closed mark clears an outage behind a silent indicator |
| [closed-mark-clears-unproved-lateral](closed-mark-clears-unproved-lateral.md) | An early closed mark cleared an unproved lateral |
| [closed-mark-ends-outage-late](closed-mark-ends-outage-late.md) | A closed mark ended an unsensed outage late |
| [closed-mark-erases-failed-test](closed-mark-erases-failed-test.md) | An early closed mark erased a failed line test |
| [closed-mark-erases-located-fault](closed-mark-erases-located-fault.md) | A closed mark erased a located fault |
| [closed-switch-counts-open-after-marked-tie](closed-switch-counts-open-after-marked-tie.md) | A closed switch counts as open after a fault behind a marked tie |
| [collapse-beside-manual-switch-holds-zone](collapse-beside-manual-switch-holds-zone.md) | A voltage collapse beside a manual switch counts as a person's open |
| [collapse-hides-fault](collapse-hides-fault.md) | A voltage collapse hid a second fault |
| [compacted-lost-entries-block-rejoin](compacted-lost-entries-block-rejoin.md) | A replica that had compacted lost automatic entries did not rejoin |
| [compacted-mark-erases-located-fault](compacted-mark-erases-located-fault.md) | Compaction of an early closed mark erased a located fault |
| [compaction-hides-lost-tag](compaction-hides-lost-tag.md) | A compaction hid the loss of a tag |
| [compaction-loses-audit-entries](compaction-loses-audit-entries.md) | A kill just after a compaction lost entries of the audit log |
| [compaction-revives-void-test](compaction-revives-void-test.md) | Compaction revives an unanswered test that had no supply |
| [completed-order-extends-no-failed-test](completed-order-extends-no-failed-test.md) | A failed test omitted the segment beyond a silent tie that an order had closed |
| [completed-order-leaves-section-unproved](completed-order-leaves-section-unproved.md) | A transfer that only an order's completion recorded left its section unproved |
| [completed-order-leaves-silent-switch-open](completed-order-leaves-silent-switch-open.md) | A silent switch counted as open after an order had closed it |
| [completed-transfer-logs-false-outage](completed-transfer-logs-false-outage.md) | The completion of a transfer by hand logs a false outage |
| [compressed-write-loses-its-reserve](compressed-write-loses-its-reserve.md) | Viewers' uploads blocked an operator's compressed write |
| [confirmed-trip-drops-suspect-behind-tie-mark](confirmed-trip-drops-suspect-behind-tie-mark.md) | A confirmed trip drops a suspect behind an early tie mark |
| [confirming-tie-mark-strands-pickup](confirming-tie-mark-strands-pickup.md) | An open mark of an open tie stranded a pickup |
| [conflict-stops-closing-again](conflict-stops-closing-again.md) | A resolved conflict stopped closing again |
| [conservative-forecast-strands-last-segment](conservative-forecast-strands-last-segment.md) | A slightly high forecast keeps a repaired feeder's last segment dead at 37% loading |
| [console-blames-radio-for-missing-line-test](console-blames-radio-for-missing-line-test.md) | A missing line test was blamed on the radio |
| [console-blames-radio-without-leader](console-blames-radio-without-leader.md) | With no majority, the console blamed the radio |
| [console-calls-unproved-segment-dead](console-calls-unproved-segment-dead.md) | The console called a tagged segment dead with no proof |
| [console-cannot-record-intact-fuse](console-cannot-record-intact-fuse.md) | The console could record an inspected fuse only as open |
| [console-history-view](console-history-view.md) | The history view lost clicks, hid failures and misread filters |
| [console-leftover-messages](console-leftover-messages.md) | The console kept messages that were no longer true |
| [console-misstates-return](console-misstates-return.md) | The console promised moves that a return does not make |
| [console-omits-what-it-knows](console-omits-what-it-knows.md) | Five answers of the console were false or incomplete |
| [console-overstates-radio-outage](console-overstates-radio-outage.md) | A radio outage of 14 s was shown as 33 s |
| [console-reason-reverses-line](console-reason-reverses-line.md) | A tag's reason could reverse the rest of an audit line |
| [console-repair-queue-misstates-gain](console-repair-queue-misstates-gain.md) | The repair queue misstated what a repair restores |
| [controller-ignores-new-address](controller-ignores-new-address.md) | A controller fell silent when its own IP address changed |
| [controller-needs-both-gateways-at-boot](controller-needs-both-gateways-at-boot.md) | A controller exited if one of its two gateways had no route at boot |
| [copied-manifest-locks-out-admin](copied-manifest-locks-out-admin.md) | A restore with a replica's manifest locked the administrator out |
| [copied-replica-directory](copied-replica-directory.md) | A running copy of a replica's directory lost acknowledged writes |
| [copy-majority-serves-stale-tags](copy-majority-serves-stale-tags.md) | The majority that had lost the witnesses to a copied replica answered as if it were current |
| [corrected-forecast-blocks-restoration](corrected-forecast-blocks-restoration.md) | One mistyped forecast disabled restoration, even after its correction |
| [corrected-mark-settles-order-step](corrected-mark-settles-order-step.md) | A corrected mark left an order's step settled |
| [correction-invents-incident](correction-invents-incident.md) | A corrected outage got a new incident |
| [counterexample-steps-break-nothing](counterexample-steps-break-nothing.md) | The steps of a counterexample broke nothing on the plant |
| [crash-restart-forgets-fault](crash-restart-forgets-fault.md) | New cabinets erased part of a located fault |
| [crash-restart-invents-faults](crash-restart-invents-faults.md) | New cabinets made healthy segments faulted |
| [crew-sequences-mislead-estimate](crew-sequences-mislead-estimate.md) | A segment behind a possible trip stays listed as held after its feeder returns |
| [crew-tie-exposes-tag-to-reclose](crew-tie-exposes-tag-to-reclose.md) | A reclose reaches a tag after a crew's close of a tie |
| [damaged-history-fails-client](damaged-history-fails-client.md) | One damaged history failed the command |
| [damaged-old-entry-causes-crash-loop](damaged-old-entry-causes-crash-loop.md) | One flipped bit in a deleted entry ended a replica at every start |
| [damaged-snapshot-stalls-start](damaged-snapshot-stalls-start.md) | A damaged snapshot kept a replica silent for 16 s for each megabyte |
| [deadlocks-named-no-way-out](deadlocks-named-no-way-out.md) | Three states served nothing, and the status named no way out |
| [delayed-gateway-alarm-flaps](delayed-gateway-alarm-flaps.md) | A gateway that was 100 ms behind raised its alarm only now and then |
| [delayed-gateway-still-used](delayed-gateway-still-used.md) | A gateway that was seconds behind stayed in use |
| [delayed-report-clears-later-lateral-fault](delayed-report-clears-later-lateral-fault.md) | A delayed repair report cleared a later fault behind a fuse |
| [delayed-reports-shift-outage](delayed-reports-shift-outage.md) | Delayed reports shifted an outage in the report |
| [delayed-substation-link-never-rerouted](delayed-substation-link-never-rerouted.md) | A leader whose link to one substation was delayed let every command expire |
| [delayed-write-commits-after-refusal](delayed-write-commits-after-refusal.md) | A refused close ran later |
| [device-settings-unchecked](device-settings-unchecked.md) | The adapter trusts four settings that it cannot read |
| [diagram-overprints-and-omits-orders](diagram-overprints-and-omits-orders.md) | The diagram overprinted tags, and showed no order |
| [dialog-keeps-old-effect](dialog-keeps-old-effect.md) | A dialog confirmed an effect that no longer held |
| [disabled-feeder-picks-up-load](disabled-feeder-picks-up-load.md) | A disabled or advisory feeder picked up load automatically |
| [distant-leader-hands-over-late](distant-leader-hands-over-late.md) | A distant leader kept leading for 11 s after the others' field links had returned |
| [diverged-backup-replaces-whole-one](diverged-backup-replaces-whole-one.md) | The backup of a diverged log replaced a whole backup |
| [diverged-manifest-leader-refuses-writes](diverged-manifest-leader-refuses-writes.md) | A replica that refused every token stayed leader |
| [diverged-pair-waits-for-lost-replica](diverged-pair-waits-for-lost-replica.md) | One old disk left three running replicas with no leader |
| [diverged-peer-counts-as-proof](diverged-peer-counts-as-proof.md) | A diverged replica that never restarted blocks the election |
| [diverged-replica-completes-no-majority](diverged-replica-completes-no-majority.md) | A replica that holds a lost write completed no majority |
| [diverged-replica-waits-for-log-index](diverged-replica-waits-for-log-index.md) | A replica with lost automatic entries could not rejoin an idle log |
| [dnp3-source-dip-switches-within-delay](dnp3-source-dip-switches-within-delay.md) | Over DNP3, a dip of a source started switching within its delay |
| [doubtful-fuse-blamed-on-radio](doubtful-fuse-blamed-on-radio.md) | An outage behind two fuses was blamed on the radio |
| [dropped-events-tighten-verdicts](dropped-events-tighten-verdicts.md) | Dropping events made verdicts stricter |
| [earlier-controller-rejects-new-grant](earlier-controller-rejects-new-grant.md) | A controller of the previous release rejected every grant beside a revoked one |
| [earlier-events-strand-healthy-zones](earlier-events-strand-healthy-zones.md) | Earlier events left healthy zones unproved |
| [earlier-fuse-trip-clears-located-fault](earlier-fuse-trip-clears-located-fault.md) | After an earlier fuse trip, a listed fault was forgotten |
| [earlier-group-returns](earlier-group-returns.md) | An earlier group on old disks acknowledges writes |
| [earlier-stop-hides-grid-loss](earlier-stop-hides-grid-loss.md) | An earlier stop of closing hid a lost grid |
| [early-closed-mark-defeats-tag](early-closed-mark-defeats-tag.md) | A closed mark that preceded the crew's close was lost, and automation then energized a confirmed tag |
| [early-closed-mark-masks-open-mark](early-closed-mark-masks-open-mark.md) | A supply by an early closed mark hid a fault behind an open mark |
| [early-cut-divides-retest](early-cut-divides-retest.md) | An early cut divided the segments of a running retest |
| [early-flag-ends-adapter-history](early-flag-ends-adapter-history.md) | A flag long before a loss ended the adapter's history |
| [early-fuse-mark-erases-possible-trip](early-fuse-mark-erases-possible-trip.md) | An early closed mark of a fuse erased its possible trip |
| [early-fuse-mark-overruled](early-fuse-mark-overruled.md) | A fuse that was marked closed before its close counted as open after it |
| [early-mark-ends-unsensed-hold](early-mark-ends-unsensed-hold.md) | An early closed mark ended the hold of a segment with no controller |
| [early-mark-erases-unproved-verdict](early-mark-erases-unproved-verdict.md) | An early closed mark erases an unproved verdict |
| [early-open-mark-exposes-next-zone-tag](early-open-mark-exposes-next-zone-tag.md) | After an early open mark, automation energized a tag behind the next controller |
| [early-open-mark-hides-blown-fuse](early-open-mark-hides-blown-fuse.md) | Two marks of a fuse left its fault unlisted |
| [early-open-mark-hides-second-entry](early-open-mark-hides-second-entry.md) | An early open mark let one exit balance two entries, and a breaker closed onto the fault |
| [early-open-mark-lists-healthy-segment](early-open-mark-lists-healthy-segment.md) | An upstream fault lists the segment beyond an early open mark as faulted |
| [early-open-mark-of-fuse-clears-fault](early-open-mark-of-fuse-clears-fault.md) | A fault behind an early open mark counted as clear |
| [early-open-mark-opens-start-switch-in-shot](early-open-mark-opens-start-switch-in-shot.md) | Two early open marks let a `start` switch open during a shot |
| [early-open-mark-overloads-backup](early-open-mark-overloads-backup.md) | A close after an early open mark overloaded a feeder, or could energize a fault |
| [early-open-mark-shows-live-lateral-dead](early-open-mark-shows-live-lateral-dead.md) | A live lateral was called dead after an early open mark |
| [early-open-mark-voids-hold-in-dead-time](early-open-mark-voids-hold-in-dead-time.md) | Below an early open mark, an open in a dead time held nothing |
| [early-tie-mark-hides-later-fault](early-tie-mark-hides-later-fault.md) | An early closed mark of a tie hides a later fault |
| [effects-omit-customers](effects-omit-customers.md) | Two effects counted too few customers |
| [election-raises-carried-verdict](election-raises-carried-verdict.md) | An election briefly made a segment behind a silent recloser need a line test |
| [election-resets-backoffs](election-resets-backoffs.md) | Each election reset the pauses between transfers and retests |
| [empty-area-flag-sets-system-mode](empty-area-flag-sets-system-mode.md) | An empty `--feeder` set the system's mode |
| [empty-batteries-hide-cold-load](empty-batteries-hide-cold-load.md) | A feeder has no cold load after a lost source emptied its batteries |
| [empty-battery-hides-second-outage](empty-battery-hides-second-outage.md) | An empty battery hid an outage's cold load |
| [empty-disk-never-recovers-on-slow-link](empty-disk-never-recovers-on-slow-link.md) | A replica with an empty disk never recovered over a slow link |
| [empty-recloser-battery-keeps-feeder-dead](empty-recloser-battery-keeps-feeder-dead.md) | An empty recloser battery kept a feeder dead after its source returned |
| [empty-witnesses-block-recovery](empty-witnesses-block-recovery.md) | A restarted bare majority waits if five witnesses have lost their disks |
| [empty-witnesses-count-toward-recovery](empty-witnesses-count-toward-recovery.md) | Witnesses with empty disks completed a recovery quorum |
| [end-of-silence-clears-before-new-record](end-of-silence-clears-before-new-record.md) | The end of a silence cleared a segment before its new cabinet was logged |
| [ended-attestation-stays-on-tag](ended-attestation-stays-on-tag.md) | A tag listed an attestation that a later mark had ended |
| [entry-beyond-unindicated-switch](entry-beyond-unindicated-switch.md) | A fault was cleared if its current came from an unrecorded side, past a switch with no indicator |
| [equipment-change-clears-fault](equipment-change-clears-fault.md) | A change of a switch's equipment cleared a fault |
| [event-overflow-forgets-isolated-fault](event-overflow-forgets-isolated-fault.md) | An overflow of events erased a fault that the grants had isolated |
| [exit-into-lateral-clears-trunk](exit-into-lateral-clears-trunk.md) | Current that ended at a lateral's fuse cleared a faulted trunk |
| [failed-auction-winner-strands-loser](failed-auction-winner-strands-loser.md) | The loser of an auction stays dead although it fits |
| [failed-close-keeps-return](failed-close-keeps-return.md) | A transfer whose close failed did not withdraw the return to normal |
| [failed-controller-disk-is-not-named](failed-controller-disk-is-not-named.md) | A controller's failed disk kept customers out, and nothing named it |
| [failed-disk-retry-delays-relief](failed-disk-retry-delays-relief.md) | The retries of a tie with a failed disk delay the relief of an overload |
| [failed-flush-busy-loop](failed-flush-busy-loop.md) | A failed flush of the log was retried in a busy loop |
| [failed-open-blocks-later-restoration](failed-open-blocks-later-restoration.md) | A trip completed an operator's failed open |
| [failed-open-holds-later-trip](failed-open-holds-later-trip.md) | A failed open of a silent breaker turned its later trip into a hold |
| [failed-probe-counts-as-tested](failed-probe-counts-as-tested.md) | A probe that tested nothing counted as the one test |
| [failed-recloser-clears-fault-behind-it](failed-recloser-clears-fault-behind-it.md) | A recloser that failed to trip cleared the fault behind it |
| [failed-test-after-hand-close-and-reboot](failed-test-after-hand-close-and-reboot.md) | A plan whose close failed its line test was shown as applied |
| [failed-test-extents-and-positions](failed-test-extents-and-positions.md) | Wrong extents of failed tests, and a closed switch proved open |
| [failed-test-on-long-feeder-deposes-leaders](failed-test-on-long-feeder-deposes-leaders.md) | A failed line test on a long feeder deposed the leader |
| [failed-transfer-starts-no-pause](failed-transfer-starts-no-pause.md) | A transfer whose close failed started no pause |
| [failed-write-exits-with-no-restart](failed-write-exits-with-no-restart.md) | systemd never restarted a program that had panicked |
| [failover-clears-suspect-beside-silent-controller](failover-clears-suspect-beside-silent-controller.md) | A new leader counted a silent controller as a sensor |
| [failover-discards-shared-load-floor](failover-discards-shared-load-floor.md) | After a failover, a returning meter discards measured load, and a pickup overloads the feeder |
| [failover-forgets-load-of-dead-feeder](failover-forgets-load-of-dead-feeder.md) | After a failover, a tripped feeder of an overloaded source stayed dead |
| [failover-forgets-source-losses](failover-forgets-source-losses.md) | A failover forgot ended losses of sources, or repeated one |
| [failover-invents-possible-trip](failover-invents-possible-trip.md) | A new leader suspected further fuses after the blown one was marked |
| [failover-reexamines-explained-passage](failover-reexamines-explained-passage.md) | A failover makes cleared segments suspect behind a marked fuse |
| [false-answers-found-by-fuzz](false-answers-found-by-fuzz.md) | False answers that the new check found |
| [false-fuse-alarms](false-fuse-alarms.md) | Intact fuses counted as blown |
| [false-mark-of-candidate-exposes-tag](false-mark-of-candidate-exposes-tag.md) | A false open mark of a candidate recloser let automation energize a tag |
| [faster-one-way-gateway-blocks-commands](faster-one-way-gateway-blocks-commands.md) | A gateway that fails only toward the field gets every command if the other is slower |
| [fault-before-transfer-is-no-incident](fault-before-transfer-is-no-incident.md) | A fault just before a transfer was no incident in a run's report |
| [fault-behind-fuse-ranks-last](fault-behind-fuse-ranks-last.md) | A fault behind a fuse ranked as restoring nobody |
| [fault-current-counts-as-load](fault-current-counts-as-load.md) | Fault current was logged as load |
| [faults-behind-fuses](faults-behind-fuses.md) | Faults behind fuses |
| [feeder-tags-exhaust-memory](feeder-tags-exhaust-memory.md) | Views of a feeder with many tags exhausted a replica's memory |
| [finished-plan-stays-failed](finished-plan-stays-failed.md) | A plan whose steps were all reached stays `failed` |
| [finished-takeover-blocks-tag](finished-takeover-blocks-tag.md) | After `finish-takeover`, a silent closed switch still blocked every tag behind it |
| [first-forecast-arrives-late](first-forecast-arrives-late.md) | A run blamed the supervisor for a forecast that it had not received |
| [first-format-copy-syncs-to-one-replica](first-format-copy-syncs-to-one-replica.md) | After an upgrade, an older copy revived a token through a single replica |
| [first-free-address-exhausts-memory](first-free-address-exhausts-memory.md) | One accepted model change exhausted every replica's memory |
| [first-release-upgrade-forgets-zone-fault](first-release-upgrade-forgets-zone-fault.md) | An upgrade from format 1 forgot a fault in a zone |
| [first-start-ignores-witnesses](first-start-ignores-witnesses.md) | Two initial disks started a second history |
| [first-trip-opens-switches-before-reclose](first-trip-opens-switches-before-reclose.md) | A first trip started the isolation |
| [flag-reset-holds-tripped-feeder](flag-reset-holds-tripped-feeder.md) | The later trips of a sequence counted as opens by hand |
| [flipped-table-version-panics-replica](flipped-table-version-panics-replica.md) | One flipped bit in a table's footer panicked the replica |
| [followers-lack-positions-at-first-start](followers-lack-positions-at-first-start.md) | Followers answered `unknown` just after a new cluster was ready |
| [forced-retire-erases-every-witness](forced-retire-erases-every-witness.md) | Key files from after `key retire --force` erased every controller's state |
| [forecast-below-measured-load](forecast-below-measured-load.md) | A forecast below the measured load let a pickup overload a feeder |
| [forecast-counts-as-measured-load](forecast-counts-as-measured-load.md) | A forecast counted as measured load, and relief dropped customers for it |
| [forecast-future-step-applies-now](forecast-future-step-applies-now.md) | A forecast that starts in the future applied at once |
| [forecast-raised-in-outage-excuses-cold-load](forecast-raised-in-outage-excuses-cold-load.md) | A feeder's live part confirmed a raised forecast for its dead part |
| [forgotten-leader-replaces-secured-log](forgotten-leader-replaces-secured-log.md) | The leader of a forgotten term replaced acknowledged entries |
| [forked-replica-blocks-proof](forked-replica-blocks-proof.md) | A forked replica that kept reporting ruled out another's recovery |
| [full-remote-tie-hides-manual-supply](full-remote-tie-hides-manual-supply.md) | A remote tie with no headroom hid the advice for every other supply |
| [fuse-behind-manual-switch-hides-fault](fuse-behind-manual-switch-hides-fault.md) | A fault behind a fuse is not located if the fuse's supply side has no sensor |
| [fuse-beyond-unindicated-switch](fuse-beyond-unindicated-switch.md) | A fuse beyond a switch with no indicator was found blown up to 10 s late |
| [fuse-blown-just-before-trip-stays-unlisted](fuse-blown-just-before-trip-stays-unlisted.md) | A fuse that blew just before a trip stayed unlisted |
| [fuse-mark-blames-upstream-segments](fuse-mark-blames-upstream-segments.md) | Marking a blown fuse open on a dead feeder placed the fault upstream |
| [fuse-mark-discards-repair-report](fuse-mark-discards-repair-report.md) | Marking a blown fuse open discarded an earlier repair report |
| [fuse-pulled-during-sag](fuse-pulled-during-sag.md) | A fuse that was pulled during another feeder's fault held nothing |
| [fuse-saving-invents-avoided-minutes](fuse-saving-invents-avoided-minutes.md) | A fuse-saving trip earned avoided minutes |
| [fuse-strands-load-after-takeover](fuse-strands-load-after-takeover.md) | After a takeover, one fuse kept healthy load dead until a patrol |
| [fuse-trip-after-earlier-outage-counts-as-clear](fuse-trip-after-earlier-outage-counts-as-clear.md) | A crew was advised to replace a fuse onto its fault |
| [fuse-trip-after-tie-mark-omits-segment](fuse-trip-after-tie-mark-omits-segment.md) | A blown fuse left a dead segment with no sensor unlisted |
| [fuse-trip-at-operator-open](fuse-trip-at-operator-open.md) | A fuse that blew just before an operator's open was not listed |
| [fuse-trip-blames-disconnected-lateral](fuse-trip-blames-disconnected-lateral.md) | A blown fuse places its fault in a lateral that was already disconnected |
| [fuse-trip-under-backfeed-stays-locating](fuse-trip-under-backfeed-stays-locating.md) | A fuse that blew under backfeed left its segments `locating` |
| [fuse-zone-omits-faulted-lateral](fuse-zone-omits-faulted-lateral.md) | Behind a blown fuse, the segment that held the fault was called healthy |
| [future-forecast-drops-started-step](future-forecast-drops-started-step.md) | A forecast with only future steps dropped a step that had started |
| [gained-controller-erases-mark](gained-controller-erases-mark.md) | A manual switch that gained a controller lost its marked position |
| [gateway-change-not-applied](gateway-change-not-applied.md) | A committed gateway change was ignored until a restart |
| [go-client-cancel-without-key](go-client-cancel-without-key.md) | The Go client cancelled a key that it had just made up |
| [go-client-overwrites-key-header](go-client-overwrites-key-header.md) | The Go client replaced a key in the caller's header |
| [good-mark-lets-late-flag-clear-fault](good-mark-lets-late-flag-clear-fault.md) | After a good mark, a late flag from the time of the bad mark cleared a fault |
| [grant-cuts-pickup-short](grant-cuts-pickup-short.md) | Admission did not check a pickup that a grant's open cuts short |
| [grant-opens-behind-relay](grant-opens-behind-relay.md) | The estimate excluded a grant's open behind a switch with no indicator |
| [gross-load-collapse-blocks-source](gross-load-collapse-blocks-source.md) | A feeder that depends on its generation stopped restoration on its siblings |
| [group-of-two-never-recovers](group-of-two-never-recovers.md) | A group of two elected no leader after one lost its disk |
| [group-resize-disables-local-isolation](group-resize-disables-local-isolation.md) | A backup restored into a new cluster left local isolation off |
| [hand-close-discards-measured-load](hand-close-discards-measured-load.md) | A close by hand discarded measured load, and a pickup overloaded the backup |
| [hand-close-in-fault-hides-grant-open](hand-close-in-fault-hides-grant-open.md) | After a close by hand during a fault, the estimate excluded an open under a grant |
| [hand-close-onto-located-fault-during-test](hand-close-onto-located-fault-during-test.md) | A close by hand just before a failed line test stranded a healthy segment |
| [hand-close-passes-for-pickup](hand-close-passes-for-pickup.md) | A close by hand passed for a pickup, and its loop hid a fault |
| [hand-close-trip-blames-wrong-segment](hand-close-trip-blames-wrong-segment.md) | A close by hand onto a fault placed it on the wrong side |
| [hand-open-begins-record](hand-open-begins-record.md) | An open by hand at a new cabinet was not held |
| [hand-open-racing-command-is-not-held](hand-open-racing-command-is-not-held.md) | Over DNP3, an open by hand that races an automatic open is not held |
| [hand-open-widens-failed-test](hand-open-widens-failed-test.md) | A failed test counted as reaching segments behind an unmarked open |
| [hand-open-with-silent-controller-backfed](hand-open-with-silent-controller-backfed.md) | An open by hand at a silent controller was backfed |
| [healthy-segment-advised-to-repair](healthy-segment-advised-to-repair.md) | A healthy segment was sent for repair |
| [heartbeat-removes-supply-path](heartbeat-removes-supply-path.md) | A heartbeat made a clear segment unproved while reports were on their way |
| [held-switch-released-by-unrelated-close](held-switch-released-by-unrelated-close.md) | An unrelated close released a held switch |
| [hidden-shot-clears-segment-behind-manual-switch](hidden-shot-clears-segment-behind-manual-switch.md) | A shot with no voltage left a segment behind a manual switch clear |
| [high-forecast-excuses-cold-load](high-forecast-excuses-cold-load.md) | A forecast that was too high let cold load overload a feeder |
| [history-accepts-unknown-feeder](history-accepts-unknown-feeder.md) | The history of a misspelled feeder was empty |
| [history-calls-hand-open-isolation](history-calls-hand-open-isolation.md) | The history said that an open by hand isolated a fault |
| [history-derivation-panic-ends-replicas](history-derivation-panic-ends-replicas.md) | A panic in the derivation of events would end every replica |
| [history-export-omits-rows-during-copy](history-export-omits-rows-during-copy.md) | An export omitted rows that were being copied |
| [history-follow-never-fails-over](history-follow-never-fails-over.md) | `history follow` spun on one replica |
| [history-list-incomplete-without-warning](history-list-incomplete-without-warning.md) | The audit log was exported empty, with no warning |
| [history-omits-outage-ended-before-report](history-omits-outage-ended-before-report.md) | The report's interruptions differed from the plant's |
| [history-pages-sleep-in-their-slots](history-pages-sleep-in-their-slots.md) | Pages of the history waited for it in their slots |
| [history-supply-under-tag](history-supply-under-tag.md) | The history said that a supply which preceded a tag had defeated it |
| [hold-dropped-after-partial-resupply](hold-dropped-after-partial-resupply.md) | A partial resupply ended the rest of a hold |
| [hold-ends-behind-possible-trip](hold-ends-behind-possible-trip.md) | A supply on one side of a blown fuse ended the hold on the other |
| [hold-ends-without-release](hold-ends-without-release.md) | A report of no fault ended the hold of a pulled fuse |
| [holds](holds.md) | Which segments a person's open holds when it races a trip or a close, and how the auditor checks that |
| [http2-buffers-exhaust-memory](http2-buffers-exhaust-memory.md) | HTTP/2 buffers exhausted a replica's memory |
| [huge-load-panics-simulate](huge-load-panics-simulate.md) | A `kw` of 1e12 panicked `simulate` |
| [hung-controller-disk-blocks-isolation](hung-controller-disk-blocks-isolation.md) | A hung disk stopped a controller altogether |
| [idempotency-key-ignores-reason](idempotency-key-ignores-reason.md) | A reused key with another reason returned the first crew's tag |
| [import-drops-series-ratings](import-drops-series-ratings.md) | Import dropped the ratings of merged switches |
| [import-drops-tie-switch-impedance](import-drops-tie-switch-impedance.md) | Import lost a tie's impedance, a generator bus's voltage limit and a DC link |
| [import-hides-absorbed-reactive-power](import-hides-absorbed-reactive-power.md) | Reactive power that a generator absorbs counted toward no limit |
| [import-ignores-max-loading](import-ignores-max-loading.md) | Import ignored `max_loading_percent` |
| [import-loss-differs-silently](import-loss-differs-silently.md) | An import changed the loss, and cut the list of shared ratings, with no note |
| [import-negative-generator-hides-load](import-negative-generator-hides-load.md) | Negative generation hid load |
| [import-overrates-parallel-transformers](import-overrates-parallel-transformers.md) | Import overrated a substation with parallel supplies |
| [import-overrates-shared-elements](import-overrates-shared-elements.md) | Import overrated shared elements and unbalanced load |
| [import-refuses-three-winding-on-feeder](import-refuses-three-winding-on-feeder.md) | Import refused a three-winding transformer on a feeder |
| [import-switch-rating-not-referred](import-switch-rating-not-referred.md) | Import left a switch's rating unreferred |
| [import-voltage-control-diverges](import-voltage-control-diverges.md) | The importer refused solvable files with voltage control |
| [incident-timeline-omits-close](incident-timeline-omits-close.md) | A timeline omitted the close that ended its outage |
| [incidents-merge-or-multiply](incidents-merge-or-multiply.md) | Faults shared an incident, and transfers added incidents |
| [indicator-mark-clears-located-fault](indicator-mark-clears-located-fault.md) | Marking an indicator bad closed onto a located fault |
| [inferred-fault-expires](inferred-fault-expires.md) | A fault behind a blown fuse became testable with no new event |
| [inferred-outage-shown-as-known](inferred-outage-shown-as-known.md) | Two live segments were shown as dead for 2 s |
| [inferred-supply-ends-hold](inferred-supply-ends-hold.md) | An inferred supply ended a hold |
| [inferred-supply-ends-logged-fault](inferred-supply-ends-logged-fault.md) | A supply that was only inferred ended a logged fault |
| [inferred-trip-awaits-heartbeat](inferred-trip-awaits-heartbeat.md) | A healthy segment behind a manual recloser was a suspect until a heartbeat came |
| [intact-fuse-mark-blocks-return](intact-fuse-mark-blocks-return.md) | The mark of an intact fuse blocks a return to normal, and nothing says why |
| [interrupted-backup-deletes-history](interrupted-backup-deletes-history.md) | An interrupted backup deleted the previous backup's history |
| [interrupted-revoke-looks-done](interrupted-revoke-looks-done.md) | After a killed `token revoke`, the token looked revoked and still worked |
| [k1-old-disk-loses-confirmed-write](k1-old-disk-loses-confirmed-write.md) | A bare majority with one old disk lost a confirmed tag |
| [k10-delayed-report-clears-newer-fault](k10-delayed-report-clears-newer-fault.md) | A delayed repair report could clear a newer fault |
| [k11-untested-close-onto-hidden-fault](k11-untested-close-onto-hidden-fault.md) | A switch with no line test can close onto a fault that nothing showed |
| [k12-cold-load-and-new-ratings](k12-cold-load-and-new-ratings.md) | The cold-load bound after a close by hand, and new ratings |
| [k13-stale-position-after-suspend](k13-stale-position-after-suspend.md) | A stale position passed as fresh after a suspend |
| [k14-version-falls-after-two-recoveries](k14-version-falls-after-two-recoveries.md) | The version of an answer fell after two unproved recoveries |
| [k15-plan-shown-applied-late](k15-plan-shown-applied-late.md) | A finished plan was shown as applied over 5 s late (K15) |
| [k16-counterexample-at-its-trip](k16-counterexample-at-its-trip.md) | The plant seemed to refute a proof that a segment is undecidable (K16) |
| [k17-restarted-replica-accepts-revoked-token](k17-restarted-replica-accepts-revoked-token.md) | K17: a replica that was down accepted revoked tokens until it reached a peer |
| [k18-gateway-learns-wrong-address](k18-gateway-learns-wrong-address.md) | One unauthenticated datagram diverted a controller's commands |
| [k19-recovery-waits-with-no-cause](k19-recovery-waits-with-no-cause.md) | No leader was elected, and nothing said why |
| [k2-repair-report-clears-nothing](k2-repair-report-clears-nothing.md) | An accepted repair report could clear nothing, with no warning |
| [k21-pauses-at-scale](k21-pauses-at-scale.md) | Pauses at 12,000 controllers (K21) |
| [k22-late-isolation](k22-late-isolation.md) | K22: faults were isolated late |
| [k23-untested-suspects](k23-untested-suspects.md) | K23: a suspect stays dead although the auditor finds a line test for it |
| [k24-estimate-too-wide](k24-estimate-too-wide.md) | After a close by hand, the estimate was wider than the auditor's (partly open) |
| [k25-stranded-load](k25-stranded-load.md) | K25: healthy load stays dead (open cases) |
| [k26-slow-sensors-strand-load](k26-slow-sensors-strand-load.md) | With slow sensors, a healthy segment stayed dead |
| [k27-brief-supplies-and-slow-search](k27-brief-supplies-and-slow-search.md) | K27: three brief supplies lock a segment out, and a slow search exceeds 60 s (open) |
| [k27-pickup-refused-beside-capacitors](k27-pickup-refused-beside-capacitors.md) | K27: a pickup was refused on a feeder with capacitors |
| [k28-repeated-retests](k28-repeated-retests.md) | K28: the search for one hidden fault interrupted the same customers three times |
| [k3-damaged-manifest-drops-table](k3-damaged-manifest-drops-table.md) | One damaged bit could drop the newest table of the log |
| [k33-contradictions-between-documents](k33-contradictions-between-documents.md) | The documents contradicted each other in 21 places |
| [k4-restore-loses-later-entries](k4-restore-loses-later-entries.md) | A restore, or the loss of most disks, loses later entries |
| [k5-line-test-meets-known-fault](k5-line-test-meets-known-fault.md) | A line test met a located fault, or repeated a failed test |
| [k6-missed-holds](k6-missed-holds.md) | K6: holds that raced a trip were missed |
| [k7-silent-tie-counted-as-open](k7-silent-tie-counted-as-open.md) | A tie that fell silent as it closed was inferred open |
| [k8-estimate-too-narrow](k8-estimate-too-narrow.md) | The estimate cleared a shown fault, or excluded an open |
| [k9-unequal-settings](k9-unequal-settings.md) | Nothing checked that the settings were equal |
| [key-change-without-leader](key-change-without-leader.md) | A key change with no leader never reissued the grants |
| [key-commands-use-stale-model](key-commands-use-stale-model.md) | From an older cluster directory, `key revoke` succeeded and revoked nothing |
| [killed-first-up-cannot-start](killed-first-up-cannot-start.md) | After a kill of the first `up`, its directory never started |
| [killed-up-drops-holds](killed-up-drops-holds.md) | A kill of `up` ended holds |
| [killed-up-invents-fault-in-storm](killed-up-invents-fault-in-storm.md) | A clear finding could still rise when a cabinet was replaced |
| [known-hold-ends-40s-after-trip](known-hold-ends-40s-after-trip.md) | A crew's hold ended after 41 s |
| [known-leader-loses-one-collector](known-leader-loses-one-collector.md) | A leader that lost one collector restored nothing behind it (K20) |
| [known-old-disk-loses-write](known-old-disk-loses-write.md) | One old disk lost an acknowledged write |
| [known-old-disk-tag-and-hold](known-old-disk-tag-and-hold.md) | One old disk lost a do-not-operate tag and a hold |
| [large-sense-time-accepted](large-sense-time-accepted.md) | Settings that cannot work were accepted |
| [latched-entry-with-missed-exit](latched-entry-with-missed-exit.md) | One latched flag and a missed exit cleared a fault |
| [late-answers](late-answers.md) | Plans that were shown late or as failed, and versions that fell |
| [late-exits-unlist-blown-fuse](late-exits-unlist-blown-fuse.md) | A late report of another fault took a blown fuse off the outages |
| [late-false-flag-explains-outage](late-false-flag-explains-outage.md) | A late false flag explained an outage after a good mark |
| [late-fuse-report-voids-repair](late-fuse-report-voids-repair.md) | A fuse that was replaced during a radio outage stranded its zone |
| [late-heartbeat-completes-move](late-heartbeat-completes-move.md) | The heartbeat that completed a move lowered a verdict, and was not logged |
| [late-join-during-election](late-join-during-election.md) | A late replica deposed the leader that was about to prove it |
| [late-majority](late-majority.md) | Why a reachable majority was late or refused queries in 16 of 225,000 seeds |
| [late-mark-holds-supplied-segment](late-mark-holds-supplied-segment.md) | The check of holds missed a supply that followed a hold |
| [late-open-mark-forgets-failed-test](late-open-mark-forgets-failed-test.md) | A late open mark does not reinstate a fault that a line test found |
| [late-open-mark-forgets-possible-trip](late-open-mark-forgets-possible-trip.md) | A late open mark did not reinstate the fault of a possible trip |
| [late-open-mark-in-radio-outage-strands-load](late-open-mark-in-radio-outage-strands-load.md) | Late open mark in radio outage strands load (open) |
| [late-open-mark-misses-silent-lateral](late-open-mark-misses-silent-lateral.md) | A late open mark reinstated no fault in a lateral whose sensor was silent |
| [late-open-mark-widens-failed-test](late-open-mark-widens-failed-test.md) | A late open mark leaves a failed test too wide |
| [late-passage-behind-open-mark-locates-no-fault](late-passage-behind-open-mark-locates-no-fault.md) | A late passage behind an open mark locates no fault |
| [late-records-misdate-interruptions](late-records-misdate-interruptions.md) | Late records left four errors in the report |
| [late-replica-misses-majority-suspend](late-replica-misses-majority-suspend.md) | A replica that resumed late showed a stale position as fresh |
| [late-report-after-new-cabinets](late-report-after-new-cabinets.md) | A late report cleared nothing once a cabinet had been replaced |
| [late-report-leaves-live-lateral-faulted](late-report-leaves-live-lateral-faulted.md) | A late report left a live lateral faulted |
| [late-report-strands-unsensed-lateral](late-report-strands-unsensed-lateral.md) | A late report does not clear a segment that has a lateral with no sensor |
| [late-sensors](late-sensors.md) | Grouping the readings of one trip, untested closes, holds, modes, and log time without a leader |
| [late-witnesses-block-commands-after-takeover](late-witnesses-block-commands-after-takeover.md) | Witnesses that reported after a takeover's resume took no command |
| [later-fault-explains-failed-test](later-fault-explains-failed-test.md) | A later fault nearby ended the suspect of a failed test |
| [later-step-delays-cold-pickup](later-step-delays-cold-pickup.md) | A later forecast step excuses no cold load |
| [later-stop-erases-reason](later-stop-erases-reason.md) | A later stop of closing erased the notice of a lost grid |
| [later-trip-clears-possible-trip-zone](later-trip-clears-possible-trip-zone.md) | A later trip cleared a segment in the zone of a possible trip |
| [later-trip-explains-crew-outage](later-trip-explains-crew-outage.md) | After new cabinets, a later trip explained a crew's outage |
| [later-trip-hides-open-by-hand](later-trip-hides-open-by-hand.md) | A later trip hid a crew's open |
| [lateral-incidents-missed-or-kept](lateral-incidents-missed-or-kept.md) | Lateral incidents that were missed, split or kept |
| [laterals-stop-retests](laterals-stop-retests.md) | Laterals and manual switches stopped the search for a fault |
| [leader-only-link-refuses-short-queries](leader-only-link-refuses-short-queries.md) | A follower that reached only the leader refused short queries |
| [leader-prefix-error-has-no-refusal](leader-prefix-error-has-no-refusal.md) | A forwarded call failed with no Refusal |
| [leader-that-cannot-commit-keeps-leading](leader-that-cannot-commit-keeps-leading.md) | A leader whose entries did not arrive kept leading |
| [leads-on-keys-and-shutdown](leads-on-keys-and-shutdown.md) | Four leads on keys and shutdown were real |
| [light-load-overload-admitted](light-load-overload-admitted.md) | A restoration overloaded a feeder at light load |
| [limit-advice-omits-open-that-fits](limit-advice-omits-open-that-fits.md) | A manual tie that could carry part of an outage was advised against for all of it |
| [line-test-meets-located-fault](line-test-meets-located-fault.md) | Two more line tests met a located fault |
| [line-tests-against-located-faults](line-tests-against-located-faults.md) | Line tests met located faults |
| [list-plans-deposes-leader](list-plans-deposes-leader.md) | Viewers that listed the plans deposed the leader |
| [listed-segment-is-live](listed-segment-is-live.md) | An outage's row did not say that its segment may be live |
| [live-line-tag-misses-silent-recloser](live-line-tag-misses-silent-recloser.md) | A live-line tag was confirmed while a silent recloser was not blocked |
| [live-line-tag-on-lateral-refuses-close](live-line-tag-on-lateral-refuses-close.md) | A live-line tag behind a fuse barred an operator's close |
| [live-load-behind-open-mark](live-load-behind-open-mark.md) | Admission ignored live load behind an open mark |
| [live-part-replaces-feeder-measurement](live-part-replaces-feeder-measurement.md) | After a trip, the live part replaces the measurement of the whole feeder |
| [load-draws](load-draws.md) | What the fuzzer's new load draws found |
| [load-increase-fitted-to-one-segment](load-increase-fitted-to-one-segment.md) | A feeder's load increase was credited to one segment |
| [local-breaker-strands-load-after-source-return](local-breaker-strands-load-after-source-return.md) | A breaker in local mode leaves load dead after its source returns |
| [located-fault-covers-unindicated-zone](located-fault-covers-unindicated-zone.md) | A line test met a fault that was located in the same zone |
| [lockout-by-hand-is-not-held](lockout-by-hand-is-not-held.md) | Automation closed a recloser that a crew had locked out by hand |
| [logged-anchor-weaker-than-status](logged-anchor-weaker-than-status.md) | A verdict alternates although its anchors are logged |
| [logged-minority-change-undoes-revocation](logged-minority-change-undoes-revocation.md) | A change that had reached one replica outranked a majority's revocation |
| [logged-open-taken-for-a-move](logged-open-taken-for-a-move.md) | An open that was logged and then failed looked done |
| [long-forecast-stalls-every-leader](long-forecast-stalls-every-leader.md) | One valid forecast stalled each leader in turn |
| [long-history-export-times-out](long-history-export-times-out.md) | `history -o` exported nothing of a long history |
| [long-lists-hold-event-loop](long-lists-hold-event-loop.md) | A whole list of tags or outages held the event loop for longer than a heartbeat |
| [longer-plans-of-a-lost-grid-apply-late](longer-plans-of-a-lost-grid-apply-late.md) | Plans of several steps showed as applied up to 25 s late in a lost grid |
| [loop-block-audited-as-tag-block](loop-block-audited-as-tag-block.md) | The auditor took the block of a loop for one that outlasts its tag |
| [loop-lockout-is-held](loop-lockout-is-held.md) | A fault in a recorded loop held both feeders, as if a person had opened them |
| [lost-close-proves-recloser-open](lost-close-proves-recloser-open.md) | A close that the log had lost left a closed recloser counted as open |
| [lost-dnp3-response-leaves-segment-locating](lost-dnp3-response-leaves-segment-locating.md) | A lost response left a segment `locating` with no end |
| [lost-entries-leave-untestable-segments](lost-entries-leave-untestable-segments.md) | After a possible loss of entries, healthy segments with no line test stayed dead |
| [lost-epoch-blocks-commands](lost-epoch-blocks-commands.md) | After one old disk, a switch took no command until the log passed a lost epoch |
| [lost-grant-version-defeats-new-tag](lost-grant-version-defeats-new-tag.md) | A grant from lost entries opened a switch under a new tag |
| [lost-grid-breakers-stay-closed](lost-grid-breakers-stay-closed.md) | The breakers of a lost grid stayed closed |
| [lost-move-report-delays-applied](lost-move-report-delays-applied.md) | On a narrowband radio, one lost report made a plan show as applied late |
| [lost-next-authority-blocks-rotation](lost-next-authority-blocks-rotation.md) | A safe copy could not finish a rotation of the authority |
| [lost-open-awaits-events](lost-open-awaits-events.md) | After lost entries, an open switch counted as closed until its events arrived |
| [lost-open-holds-nothing](lost-open-holds-nothing.md) | An operator's lost open of a dead switch held nothing |
| [lost-open-reclosed](lost-open-reclosed.md) | After a takeover, automation closed a switch that a lost operator's command had opened |
| [lost-open-widens-hold](lost-open-widens-hold.md) | A hold crossed a tie that was only in doubt |
| [lost-report-retried-at-dead-replica](lost-report-retried-at-dead-replica.md) | A fault was isolated late when its only report was lost and repeated to a dead replica |
| [lost-test-result-is-forgotten](lost-test-result-is-forgotten.md) | A line test whose result was lost with its cabinet was forgotten |
| [lower-nominal-load-lowers-measurement](lower-nominal-load-lowers-measurement.md) | Lowering a dead segment's `kw` lowered its measured load |
| [manual-breaker-clears-head-fault](manual-breaker-clears-head-fault.md) | Behind a breaker with no controller, faults counted as clear or doubtful |
| [manual-open-blocks-upstream-restoration](manual-open-blocks-upstream-restoration.md) | An open manual switch blocked the restoration of the segments upstream of it |
| [manual-open-strands-fused-lateral](manual-open-strands-fused-lateral.md) | An open by hand left a healthy fused lateral unproved |
| [manual-switch-above-fault-invents-hold](manual-switch-above-fault-invents-hold.md) | A fault below an untouched manual switch became a hold |
| [manual-switch-open-not-held](manual-switch-open-not-held.md) | An open of a switch with no controller was backfed |
| [many-tags-depose-leader](many-tags-depose-leader.md) | With many tags, `fenmark tags place` deposed each leader in turn |
| [mark-closed-effects-are-false](mark-closed-effects-are-false.md) | A mark that followed its move printed false effects |
| [mark-closed-hides-second-fuse-trip](mark-closed-hides-second-fuse-trip.md) | `mark closed` hid a fuse that had blown again |
| [mark-during-field-outage](mark-during-field-outage.md) | A closed mark made suspects of segments that the same trip had cleared |
| [mark-erases-fault-at-silent-sectionalizer](mark-erases-fault-at-silent-sectionalizer.md) | An early closed mark erased a fault before a silent sectionalizer |
| [mark-open-invents-faults](mark-open-invents-faults.md) | A prompt `mark open` placed faults in healthy segments |
| [marks-left-segments-unproved](marks-left-segments-unproved.md) | 22 healthy segments were dead at the end of two record checks |
| [measured-load-counted-twice](measured-load-counted-twice.md) | Raising the forecast to the measured load counted that load twice |
| [merged-flags-counted-as-stranded](merged-flags-counted-as-stranded.md) | The checks took latched flags for counters |
| [merged-skips-exclude-intact-replica](merged-skips-exclude-intact-replica.md) | After 65 restarts within a bare majority, the third replica could not rejoin |
| [missed-trip-in-loop](missed-trip-in-loop.md) | A missed flag at a tripped breaker stranded a segment of a loop |
| [mode-change-heard-late](mode-change-heard-late.md) | Nearly half of the controllers heard a new mode later than 2 s |
| [model-apply-commits-after-refusal](model-apply-commits-after-refusal.md) | `admin model apply` reported a refusal, and the change committed later |
| [model-change-drops-hold](model-change-drops-hold.md) | A model change ended a hold |
| [model-change-drops-late-interruption](model-change-drops-late-interruption.md) | A model change dropped an interruption that was reported late |
| [model-change-drops-masked-mode](model-change-drops-masked-mode.md) | A strict system mode made a model change drop a feeder's mode |
| [model-change-ends-blown-fuse-interruption](model-change-ends-blown-fuse-interruption.md) | A change of the model ended a blown fuse's interruption |
| [model-change-erases-interruption](model-change-erases-interruption.md) | Removing a dead segment erased its interruption |
| [model-change-faults-healthy-segments](model-change-faults-healthy-segments.md) | A model change placed faults in healthy segments |
| [model-change-forgets-located-fault](model-change-forgets-located-fault.md) | A model change forgot a fault behind a manual switch |
| [model-change-hides-blown-fuse](model-change-hides-blown-fuse.md) | A model change just after a fuse blew suppressed its alarm |
| [model-change-in-grid-loss-drops-history](model-change-in-grid-loss-drops-history.md) | A model change in a lost grid dropped its events at every replica |
| [model-change-invents-hold](model-change-invents-hold.md) | A model change held a tripped segment |
| [model-change-keeps-approval-version](model-change-keeps-approval-version.md) | An approval was accepted after a model change had raised the plan's load |
| [model-change-moves-manual-switch](model-change-moves-manual-switch.md) | A model change overwrote a manual switch's position |
| [model-change-needs-unlisted-keys](model-change-needs-unlisted-keys.md) | After a `key revoke`, a model change left an untouched controller unable to take a grant |
| [model-change-orphans-return](model-change-orphans-return.md) | After a model change, a return could not be listed or withdrawn, and still approved closes |
| [model-change-removes-closed-tie](model-change-removes-closed-tie.md) | A model change could remove a tie that carried load |
| [model-change-reuses-settled-outage-number](model-change-reuses-settled-outage-number.md) | A fault passed as settled after a change of the model |
| [model-change-rewrites-past-indices](model-change-rewrites-past-indices.md) | A model change altered past indices |
| [model-change-strands-witness-set](model-change-strands-witness-set.md) | A model change removed the witnesses, and a majority acknowledged nothing |
| [model-change-upstream-drops-hold](model-change-upstream-drops-hold.md) | A model change on the live side ended a hold |
| [model-diff-crashes-replicas](model-diff-crashes-replicas.md) | `admin model diff` crashed a majority of the replicas |
| [monitored-recloser-energizes-confirmed-tag](monitored-recloser-energizes-confirmed-tag.md) | A recloser that was monitored only energized a confirmed tag |
| [moved-controller-loses-local-isolation](moved-controller-loses-local-isolation.md) | A controller that moved to another gateway lost its local isolation |
| [narrow-collector-unmeasured](narrow-collector-unmeasured.md) | A narrow collector stayed unmeasured |
| [narrowband-delay-fails-applied-limit](narrowband-delay-fails-applied-limit.md) | The audit applied promise 4's 5 s to a report that the radio still held |
| [near-step-excuses-measured-load](near-step-excuses-measured-load.md) | A near forecast step excuses cold load on measured load |
| [neighbouring-gateways-forward-in-loop](neighbouring-gateways-forward-in-loop.md) | Neighbouring gateways forwarded peer datagrams to each other for ever |
| [new-cabinet-after-inferred-trip](new-cabinet-after-inferred-trip.md) | A new cabinet's late report of a trip cleared the fault |
| [new-cabinet-drops-events](new-cabinet-drops-events.md) | The retained events of a new cabinet were discarded |
| [new-cabinet-drops-unexamined-passage](new-cabinet-drops-unexamined-passage.md) | A blown fuse was lost with its cabinet's history |
| [new-cabinet-during-failed-test](new-cabinet-during-failed-test.md) | A new cabinet kept a failed line test from being divided |
| [new-cabinet-erases-failed-shots](new-cabinet-erases-failed-shots.md) | A new cabinet erased the failed shots of a recloser |
| [new-cabinet-hides-planned-move](new-cabinet-hides-planned-move.md) | A new cabinet hid the last move of a cancelled plan |
| [new-cabinet-lowers-inherited-verdict](new-cabinet-lowers-inherited-verdict.md) | A verdict falls after a new cabinet behind a silent switch |
| [new-cabinet-widens-failed-test](new-cabinet-widens-failed-test.md) | A new cabinet widened a failed line test |
| [new-cabinets-lose-dead-time](new-cabinets-lose-dead-time.md) | Replacing a dead segment's cabinets gave it the full cold load |
| [new-cabinets-prove-close-undone](new-cabinets-prove-close-undone.md) | New cabinets proved that a close in doubt had never happened |
| [new-cabinets-strand-load](new-cabinets-strand-load.md) | Four ways in which new cabinets left healthy load dead |
| [new-cluster-grants-inhibited](new-cluster-grants-inhibited.md) | After a new `init`, local isolation was off while the cluster was ready |
| [new-grant-cuts-off-relayed-controller](new-grant-cuts-off-relayed-controller.md) | A new grant made a relayed controller silent |
| [new-leader-and-cabinets-lose-dead-time](new-leader-and-cabinets-lose-dead-time.md) | New cabinets after a change of leader caused the highest cold load |
| [new-leader-forgets-silence](new-leader-forgets-silence.md) | A new leader took silent controllers for sensors in contact |
| [new-leader-prolongs-block](new-leader-prolongs-block.md) | Each new leader prolonged the block of a finished plan |
| [next-action-cannot-end-live-outage](next-action-cannot-end-live-outage.md) | The next action of a supplied segment changed nothing |
| [no-leader-after-first-start](no-leader-after-first-start.md) | Five running replicas elected no leader after a first start |
| [no-overvoltage-limit](no-overvoltage-limit.md) | A restoration took a bus to 1.13 pu |
| [no-relief-after-forecast-raised](no-relief-after-forecast-raised.md) | An overloaded backup got no relief and no alarm if the forecast was right |
| [normal-exception-only-at-peak](normal-exception-only-at-peak.md) | A later peak made admission less strict |
| [offline-backup-history-ends-early](offline-backup-history-ends-early.md) | An offline backup did not say that its history ended early |
| [offline-backup-tail-hides-lost-tag](offline-backup-tail-hides-lost-tag.md) | After the restore of an offline backup, a switch with a lost tag opened |
| [offline-certificate-revives-token](offline-certificate-revives-token.md) | `rotate-certificate --offline` from an older cluster directory revived a revoked token |
| [offline-rotation-revokes-nothing](offline-rotation-revokes-nothing.md) | `rotate-certificate --offline` told the running majority nothing |
| [old-adapter-state-continues-history](old-adapter-state-continues-history.md) | An old copy of an adapter's state continued its history |
| [old-cabinet-disk-opens-tagged-switch](old-cabinet-disk-opens-tagged-switch.md) | An old cabinet disk let a grant open a tagged switch |
| [old-cluster-grant-defeats-tag](old-cluster-grant-defeats-tag.md) | A grant of an earlier cluster opened a switch under a confirmed tag |
| [old-disk-after-restore-corrupts-history](old-disk-after-restore-corrupts-history.md) | An old disk after a restore corrupted every history |
| [old-disk-exits-after-restore](old-disk-exits-after-restore.md) | A replica on an old disk exited once its group had grown and been restored |
| [old-disk-revives-token](old-disk-revives-token.md) | One old disk and one stopped replica revived a revoked token |
| [old-incident-report-clears-new-fuse](old-incident-report-clears-new-fuse.md) | A report with an earlier incident ended the search for a later blown fuse |
| [old-outage-proves-manual-switch-open](old-outage-proves-manual-switch-open.md) | A closed switch with no controller was inferred open |
| [older-key-file-no-commands](older-key-file-no-commands.md) | A controller that returned to a valid older key file could not be commanded |
| [one-fault-probed-twice](one-fault-probed-twice.md) | One fault could be probed twice |
| [one-meter-confirms-forecast](one-meter-confirms-forecast.md) | One meter, within 2%, confirmed the forecast for a whole feeder |
| [one-way-replica-shortens-vote-wait](one-way-replica-shortens-vote-wait.md) | A candidate gave up on a slow voter, counting on a replica that received nothing |
| [only-diverged-replica-reaches-field](only-diverged-replica-reaches-field.md) | Queries were refused while only a diverged replica reached the field |
| [only-field-link-returns-on-slow-radio](only-field-link-returns-on-slow-radio.md) | A leader kept polling through its dead link after a working one had returned |
| [open-before-order-widens-failed-test](open-before-order-widens-failed-test.md) | A failed test counts as reaching a segment that a crew had cut off before its order (open) |
| [open-before-trip-proves-fuse-open](open-before-trip-proves-fuse-open.md) | An unmarked open just before a trip made an intact fuse count as open |
| [open-by-hand-counts-as-trip](open-by-hand-counts-as-trip.md) | A person's outage counted as a trip or a lost source, and was backfed |
| [open-by-hand-just-after-loop-trips](open-by-hand-just-after-loop-trips.md) | The trips of a loop explained an unmarked open |
| [open-by-hand-with-trips-in-loop](open-by-hand-with-trips-in-loop.md) | The auditor expected held load of a loop to be restored |
| [open-cuts-fault-before-trip](open-cuts-fault-before-trip.md) | The auditor demanded the isolation of a fault that nothing had sensed |
| [open-in-brief-outage-is-backfed](open-in-brief-outage-is-backfed.md) | Automation backfed what a person had cut off in a dead time or a loss of the source |
| [open-in-dead-time-clears-fault](open-in-dead-time-clears-fault.md) | An open by hand in a dead time cleared the fault behind it |
| [open-in-first-dead-time-under-overload](open-in-first-dead-time-under-overload.md) | An overloaded leader opened a `start` switch in its breaker's first dead time |
| [open-just-after-trip-is-not-held](open-just-after-trip-is-not-held.md) | An unmarked open just after a trip is not held |
| [open-mark-after-tie-mark-hides-fault](open-mark-after-tie-mark-hides-fault.md) | An open mark after a tie mark hides a fault behind a silent indicator |
| [open-mark-after-unseen-return](open-mark-after-unseen-return.md) | An open mark cleared a segment that a source's unseen return may have energized |
| [open-mark-behind-unreported-close](open-mark-behind-unreported-close.md) | A fault after an unreported close counts as clear behind an open mark |
| [open-mark-faults-laterals-after-temporary-fault](open-mark-faults-laterals-after-temporary-fault.md) | An open mark listed a healthy lateral as faulted, long after a temporary fault |
| [open-mark-hides-order](open-mark-hides-order.md) | A close reached an order behind an early open mark |
| [open-mark-holds-no-unsensed-segment](open-mark-holds-no-unsensed-segment.md) | A marked open did not hold a segment with no sensor |
| [open-mark-makes-found-report-insufficient](open-mark-makes-found-report-insufficient.md) | After a marked open in a faulted zone, a found fault no longer restored it |
| [open-mark-of-open-tie-hides-fault](open-mark-of-open-tie-hides-fault.md) | An open mark of an open tie kept a later closed mark from extending a fault |
| [open-mark-unlists-tripped-manual-recloser](open-mark-unlists-tripped-manual-recloser.md) | An open mark took the load behind a tripped manual recloser off the outages |
| [open-of-unmarked-tie-before-election](open-of-unmarked-tie-before-election.md) | An open beside a close with no mark held nothing |
| [open-with-empty-battery-is-not-held](open-with-empty-battery-is-not-held.md) | Automation closed a switch that a crew had opened while its battery was empty |
| [opendss-line-ratings-and-voltage-limit](opendss-line-ratings-and-voltage-limit.md) | Line ratings and voltage limits of a script were ignored |
| [opendss-load-models-ignored](opendss-load-models-ignored.md) | Open: EPRI J1 differs from OpenDSS, since its loads depend on the voltage |
| [opendss-negative-zero-sequence](opendss-negative-zero-sequence.md) | A source with a high `mvasc1` differed from OpenDSS |
| [opendss-order-of-solution](opendss-order-of-solution.md) | The OpenDSS import differed from the engine in the order of controls and edits |
| [opendss-repeated-definition-refused](opendss-repeated-definition-refused.md) | A script that includes a library twice was refused |
| [opendss-secondary-generation-hides-phase-load](opendss-secondary-generation-hides-phase-load.md) | One-phase generation on a secondary hid load from its phase |
| [opendss-settings-ignored](opendss-settings-ignored.md) | The OpenDSS import ignored or misread settings |
| [opendss-source-ratings](opendss-source-ratings.md) | Sources ignored the ratings that they share |
| [operator-close-runs-after-majority-returns](operator-close-runs-after-majority-returns.md) | An operator's close ran 41 s late, when the majority returned |
| [operator-open-backfed-before-its-report](operator-open-backfed-before-its-report.md) | An operator's open was backfed before its report |
| [operator-open-never-times-out](operator-open-never-times-out.md) | An operator's open to a silent controller stayed `running` |
| [operator-open-reported-with-dead-close](operator-open-reported-with-dead-close.md) | An operator's open held nothing if it was reported together with a later close |
| [order-backfeed-shows-live-suspect-dead](order-backfeed-shows-live-suspect-dead.md) | A segment that an order's tie backfed was called dead |
| [order-check-omits-tags](order-check-omits-tags.md) | Opening an order warned of no do-not-operate or live-line tag |
| [order-exposes-live-line-tag](order-exposes-live-line-tag.md) | A reclose energized a live-line tag on a section that an order had moved |
| [order-hides-blown-fuse](order-hides-blown-fuse.md) | A blown fuse on a section that an order had moved was never listed |
| [order-hides-fault-behind-its-tie](order-hides-fault-behind-its-tie.md) | After an order, automation closed onto a fault behind that order's tie |
| [order-list-blocks-event-loop](order-list-blocks-event-loop.md) | A list of orders blocked the event loop, and timed out |
| [order-misdirects-blocks-of-untested-close](order-misdirects-blocks-of-untested-close.md) | Under an order, a close with no line test blocked only the former supply |
| [order-of-remote-tie-escapes-utility-allowance](order-of-remote-tie-escapes-utility-allowance.md) | An order for a switch with a controller reserved nothing under the utility's allowance |
| [order-tie-leaves-zone-unproved](order-tie-leaves-zone-unproved.md) | An open order for a manual tie left a healthy zone unproved |
| [orders-on-ties-and-tags-stall-leader](orders-on-ties-and-tags-stall-leader.md) | Orders on every tie, with many tags, stalled each leader |
| [orders-share-a-switch](orders-share-a-switch.md) | Simultaneous orders lost or shared a switch |
| [original-disk-beside-diverged-replica](original-disk-beside-diverged-replica.md) | Two diverged replicas blocked the election, and the status advised a harmful restore |
| [other-fuse-leaves-reclosed-lateral-unproved](other-fuse-leaves-reclosed-lateral-unproved.md) | Other fuse leaves reclosed lateral unproved |
| [other-version-shows-no-problem](other-version-shows-no-problem.md) | A replica of another version showed no problem |
| [outage-above-blown-recloser](outage-above-blown-recloser.md) | An outage above a blown recloser stranded the load beyond it |
| [outage-list-with-manual-tie-stalls-every-leader](outage-list-with-manual-tie-stalls-every-leader.md) | One list of outages stalled each leader in turn |
| [outage-names-neighbours-allowance](outage-names-neighbours-allowance.md) | An outage named a neighbour's allowance |
| [outage-query-by-buses-deposes-leader](outage-query-by-buses-deposes-leader.md) | A list of outages by bus deposed the leader |
| [outage-without-majority-confirms-later-forecast](outage-without-majority-confirms-later-forecast.md) | A segment that lost supply with no majority confirmed a later forecast step |
| [outages-omit-suspect-of-possible-trip](outages-omit-suspect-of-possible-trip.md) | The outages omit the suspect of a possible trip after a mark |
| [outdated-replica-revives-field-key](outdated-replica-revives-field-key.md) | A revoked field key worked through a replica with an outdated manifest |
| [overlapping-closes-exceed-excepted-limit](overlapping-closes-exceed-excepted-limit.md) | Two overlapping closes exceeded a limit that the normal state breaks too |
| [overload-check-omits-cold-load](overload-check-omits-cold-load.md) | The check for silent overloads reported one that the plant did not have |
| [overload-during-switching](overload-during-switching.md) | An overload had no alarm while its feeder was being switched |
| [overload-on-possible-loop](overload-on-possible-loop.md) | A feeder that might be part of a loop raised no overload alarm |
| [oversize-write-deposes-leader](oversize-write-deposes-leader.md) | A write over its limit deposed the leader |
| [partial-repair-closes-onto-tested-fault](partial-repair-closes-onto-tested-fault.md) | A neighbour's repair report ended a whole failed test |
| [partial-repair-energizes-rest-of-zone](partial-repair-energizes-rest-of-zone.md) | A report for one segment energized the rest of its zone |
| [passage-proves-upstream-switch-open](passage-proves-upstream-switch-open.md) | Fault current proved a silent switch on its supply side open |
| [passed-line-test-proves-nothing](passed-line-test-proves-nothing.md) | K25: a segment that had passed a line test stayed a suspect |
| [past-forecast-peak-strands-repaired-segment](past-forecast-peak-strands-repaired-segment.md) | A past forecast peak kept a repaired segment dead |
| [patrol-report-crosses-ordered-switch](patrol-report-crosses-ordered-switch.md) | A patrol's report cleared the far side of an order's switch |
| [patrolled-segment-advises-wait-forever](patrolled-segment-advises-wait-forever.md) | A segment behind an unproved open mark advised to wait for good |
| [pending-close-joins-two-trips](pending-close-joins-two-trips.md) | A pending close joined two trips, and cleared a shown fault |
| [pending-return-undoes-later-switching](pending-return-undoes-later-switching.md) | An old return to normal undid an operator's later transfer |
| [pickup-through-marked-order-switch](pickup-through-marked-order-switch.md) | Automation supplied further load through an order's switch once its step was marked |
| [pickup-through-reported-order-close](pickup-through-reported-order-close.md) | An order whose close was done kept a whole feeder from picking up load |
| [ping-timeout-cuts-slow-answer](ping-timeout-cuts-slow-answer.md) | A large answer never arrived over 56 kbit/s |
| [plan-beside-order](plan-beside-order.md) | A plan moved a switch beside an order, after an open mark with no open |
| [plan-changes-within-one-version](plan-changes-within-one-version.md) | A plan showed as running and then as applied at one version |
| [plan-timeline-ends-at-running](plan-timeline-ends-at-running.md) | A list of events ended with a plan still running |
| [pooled-buffers-exhaust-memory](pooled-buffers-exhaust-memory.md) | 200 viewers still end a leader that has 2 GiB and 99,000 tags |
| [positions-excluded-across-manual-switches](positions-excluded-across-manual-switches.md) | The estimate excluded an open beyond a manual switch |
| [pre-votes-of-replica-that-receives-nothing](pre-votes-of-replica-that-receives-nothing.md) | A replica that received nothing kept the other two from electing a leader |
| [printed-command-takes-id-for-flag](printed-command-takes-id-for-flag.md) | A printed command failed for an id that starts with "-" |
| [probe-beyond-tripped-manual-recloser](probe-beyond-tripped-manual-recloser.md) | The audit takes an operator's probe for an automatic move |
| [probe-closes-held-switch](probe-closes-held-switch.md) | A probe closed a held switch |
| [probe-energizes-held-segment](probe-energizes-held-segment.md) | A probe energized a held segment |
| [probe-repeats-stuck-switch](probe-repeats-stuck-switch.md) | Every probe commanded the same stuck switch |
| [proposal-alternates-between-ties](proposal-alternates-between-ties.md) | A proposal alternated between two equal ties |
| [provision-writes-undelivered-key](provision-writes-undelivered-key.md) | `provision` wrote a key generation that no replica had |
| [pulled-fuse-counts-as-blown](pulled-fuse-counts-as-blown.md) | A fuse that a crew pulls counts as blown, and its open mark is ignored |
| [queries-refused-after-lost-disk-with-no-downlink](queries-refused-after-lost-disk-with-no-downlink.md) | An intact majority waited for witnesses that it did not need |
| [radio-forwards-in-a-loop](radio-forwards-in-a-loop.md) | A damaged receiver address made the radio emulator forward in a loop |
| [radio-return-blames-healthy-gateway](radio-return-blames-healthy-gateway.md) | When a collector returned, the alarm named the healthy gateway |
| [ready-while-controllers-silent](ready-while-controllers-silent.md) | The cluster was ready while most controllers were silent |
| [reclose-cold-load-limits-pickups](reclose-cold-load-limits-pickups.md) | The search for a path and promise 3 disagreed about a reclose's cold load |
| [reclose-from-overlooked-switch](reclose-from-overlooked-switch.md) | A switch that the leader had overlooked could still reclose |
| [reclose-sensed-before-hand-open](reclose-sensed-before-hand-open.md) | An open by hand held nothing if the reclose was sensed first |
| [recounts](recounts.md) | Why the count rule failed four times as many seeds as the old estimator, and its pooled p99 |
| [recounts-again](recounts-again.md) | More wrong estimates, each with a cause of its own |
| [recurring-faults-stall-leader](recurring-faults-stall-leader.md) | Recurring faults stalled every leader |
| [refused-open-says-nothing-to-do](refused-open-says-nothing-to-do.md) | A refused open said that nothing needs to be done |
| [refused-restore-locks-out-admin](refused-restore-locks-out-admin.md) | A refused `restore --revoke-tokens` locked the administrator out |
| [refused-retire-destroys-authority-key](refused-retire-destroys-authority-key.md) | A refused `authority retire` overwrote the only trusted key |
| [refused-write-reported-in-effect](refused-write-reported-in-effect.md) | A cancelled write was reported as committed and in effect |
| [refuted-leads-on-the-field](refuted-leads-on-the-field.md) | Suspected bugs of the replicas and the field that break no promise |
| [regained-controller-keeps-tag-confirmed](regained-controller-keeps-tag-confirmed.md) | A tag stayed confirmed when its switch gained a controller |
| [relayed-controller-never-polled-again](relayed-controller-never-polled-again.md) | A relayed controller that fell silent was never polled again |
| [release-covers-later-outage](release-covers-later-outage.md) | An earlier release freed a later open by hand |
| [release-crosses-ordered-switch](release-crosses-ordered-switch.md) | A release crossed the open switch of an order |
| [release-hold-crosses-open-tie](release-hold-crosses-open-tie.md) | A release crossed an open tie |
| [relief-margin-outlasts-spike](relief-margin-outlasts-spike.md) | The margin of a repeated relief kept a segment dead after the load had fallen |
| [relief-oscillates-on-picked-up-load](relief-oscillates-on-picked-up-load.md) | Relief dropped a grown load, and restoration picked it up again without end |
| [relief-repeats-stuck-switch](relief-repeats-stuck-switch.md) | Relief commanded a stuck switch without end |
| [relief-worsens-light-load-overload](relief-worsens-light-load-overload.md) | An open after a pickup worsened a normal overload at light load |
| [removal-proves-log-complete](removal-proves-log-complete.md) | Removing a replica that was down proved that no entry was lost |
| [removed-controller-keeps-grant](removed-controller-keeps-grant.md) | A removed controller kept its grant |
| [removed-detoured-controller-defeats-tag](removed-detoured-controller-defeats-tag.md) | A removed controller opened its switch under a confirmed tag |
| [removed-replicas-accept-revocation](removed-replicas-accept-revocation.md) | A revocation that only removed replicas stored exited 0 |
| [removed-sensor-invents-suspect](removed-sensor-invents-suspect.md) | Removing a dead segment's only sensor made it unproved |
| [removed-switch-counts-as-unknown](removed-switch-counts-as-unknown.md) | The client recorded a removed switch as unknown |
| [removed-tie-closed-by-hand](removed-tie-closed-by-hand.md) | The check of positions ignored a close by hand of a removed tie |
| [renamed-bus-forgets-removed-controller](renamed-bus-forgets-removed-controller.md) | The controller of a removed switch opened its replacement under a confirmed tag |
| [renamed-lateral-loses-possible-trip](renamed-lateral-loses-possible-trip.md) | Renaming a fuse together with its lateral erases a possible trip |
| [renamed-open-switch-hides-fault](renamed-open-switch-hides-fault.md) | Renaming an open manual switch hid the fault behind it |
| [reordered-marks-alternate-verdict](reordered-marks-alternate-verdict.md) | A verdict alternates after two marks arrive in the wrong order |
| [repair-after-model-change-crashes](repair-after-model-change-crashes.md) | A repair report crashed a majority of the replicas |
| [repair-clears-fault-behind-failed-recloser](repair-clears-fault-behind-failed-recloser.md) | A found fault cleared another behind a failed recloser |
| [repair-effect-promises-hold](repair-effect-promises-hold.md) | A repair report said that its lateral stayed held, and had it energized |
| [repair-promises-load-that-cannot-fit](repair-promises-load-that-cannot-fit.md) | A repair promised customers that it did not restore |
| [repair-queue-omits-advisory-backup](repair-queue-omits-advisory-backup.md) | The repair queue omitted customers, and gave no reason for a low figure |
| [repair-ranking-ignores-mode](repair-ranking-ignores-mode.md) | A repair was credited with load that its mode keeps dead |
| [repair-report-clears-later-fault-of-new-cabinet](repair-report-clears-later-fault-of-new-cabinet.md) | An earlier repair report cleared a later fault, which was then energized again and again |
| [repair-report-commits-after-trip](repair-report-commits-after-trip.md) | The audit counted a repair report from its acknowledgement |
| [repair-report-forgets-blown-fuse](repair-report-forgets-blown-fuse.md) | A repair report ended the doubt about a blown fuse |
| [repair-report-in-flight-during-test](repair-report-in-flight-during-test.md) | The audit missed a repair report that took effect between two line tests |
| [repair-reports](repair-reports.md) | Ordering a repair report against trips and line tests, and a retry that lost its date |
| [repair-settled-by-dead-sensor](repair-settled-by-dead-sensor.md) | A repair report behind silent switches omitted a segment that had just tripped |
| [repair-unlists-outage-behind-silent-switch](repair-unlists-outage-behind-silent-switch.md) | A repaired segment behind a silent switch left the outages while dead |
| [repairs-stale-after-pause](repairs-stale-after-pause.md) | After a pause, the list of repairs was 25 s stale |
| [repeated-model-apply-acknowledged-unsecured](repeated-model-apply-acknowledged-unsecured.md) | A repeated `admin model apply` succeeded before its change was safe |
| [repeated-open-leaves-plan-failed](repeated-open-leaves-plan-failed.md) | Only the latest failed plan of a switch could become applied |
| [repeated-outages-erase-located-fault](repeated-outages-erase-located-fault.md) | Many outages beside a located fault erased it |
| [repeated-switch-ids-exhaust-memory](repeated-switch-ids-exhaust-memory.md) | A viewer's queries with repeated switch ids ended a replica |
| [replaced-cluster-restarts](replaced-cluster-restarts.md) | A restart revived a cluster that a restore had replaced |
| [replaced-fuse-invents-fault](replaced-fuse-invents-fault.md) | Replacing a blown fuse as advised places a fault in a live lateral |
| [replaced-majority-returns](replaced-majority-returns.md) | Two replaced replicas returned as a second cluster |
| [replacement-succeeds-unsecured](replacement-succeeds-unsecured.md) | `replace-replica` succeeded while an old disk could undo its revocation |
| [replacement-takes-used-address](replacement-takes-used-address.md) | `replace-replica --address` accepted another replica's address |
| [replayed-leads](replayed-leads.md) | The seeds of the open leads, replayed |
| [replica-resumed-from-snapshot](replica-resumed-from-snapshot.md) | A replica that started from a snapshot of its memory lost acknowledged writes |
| [report-drops-avoided-minutes](report-drops-avoided-minutes.md) | Avoided minutes after the end of a period counted in none |
| [report-drops-interruption-at-period-end](report-drops-interruption-at-period-end.md) | An interruption across the end of a period counted in none |
| [report-forgets-long-repair](report-forgets-long-repair.md) | The report forgot a fault whose repair took over 10 minutes |
| [report-ignores-work-time](report-ignores-work-time.md) | The report ignored `--at` |
| [report-repeats-avoided-minutes](report-repeats-avoided-minutes.md) | The report counted avoided minutes once for each open fault |
| [report-to-epoch-reports-to-now](report-to-epoch-reports-to-now.md) | `report --to 1970-01-01` reported up to now |
| [restart-delays-forecast-and-due-time](restart-delays-forecast-and-due-time.md) | A restore delayed the forecast by the backup's age |
| [restart-holds-tripped-segment](restart-holds-tripped-segment.md) | A restart of the replicas held a segment that a trip had de-energized |
| [restart-reopens-first-reports](restart-reopens-first-reports.md) | A restart after a restore let late witnesses pass with no stop |
| [restarted-leader-answers-unknown](restarted-leader-answers-unknown.md) | A restarted leader answers `unknown` for 15 s |
| [restoration-defeats-pending-return](restoration-defeats-pending-return.md) | Restoration closed a tie beside a pending return, which then ended unfinished |
| [restore-counts-silent-tie-as-open](restore-counts-silent-tie-as-open.md) | After a restore, a silent tie counted as open |
| [restore-forgets-failed-line-test](restore-forgets-failed-line-test.md) | After a restore, a switch with no line test closed onto a fault that a line test had met |
| [restore-gap-misdated](restore-gap-misdated.md) | After a restore, the lost period was reported as complete |
| [restore-hides-unheard-controller](restore-hides-unheard-controller.md) | After a restore, a tag was confirmed while an unheard controller held a grant |
| [restore-invents-tag-placements](restore-invents-tag-placements.md) | After a restore, every tag was listed as placed again |
| [restore-lowers-epochs](restore-lowers-epochs.md) | A third restore lowered the epochs |
| [restore-on-majority-never-serves](restore-on-majority-never-serves.md) | A restored majority served nothing while a replica was down |
| [restore-orphans-controller-grant](restore-orphans-controller-grant.md) | A controller that a restore had forgotten kept its grant |
| [restore-reuses-controller-address](restore-reuses-controller-address.md) | After a restore, a new switch got another controller's address and key |
| [restore-revives-revoked-token](restore-revives-revoked-token.md) | A restore from the safe copy revived a token that was revoked before the backup |
| [restore-runs-beside-live-cluster](restore-runs-beside-live-cluster.md) | After a certificate renewal, the safe copy took running replicas for stopped ones |
| [restore-shows-unapproved-plan-applied](restore-shows-unapproved-plan-applied.md) | After a restore, a plan that nobody had approved was shown as applied |
| [restore-signs-with-retired-authority](restore-signs-with-retired-authority.md) | A restore signed the manifest with a retired authority |
| [restore-stops-isolation](restore-stops-isolation.md) | After a restore, no fault was isolated and no switch could be opened |
| [restore-twice-reuses-tag-ids](restore-twice-reuses-tag-ids.md) | Two restores of one backup gave out the same ids |
| [restore-with-new-cabinet-closes-opened-switch](restore-with-new-cabinet-closes-opened-switch.md) | After a restore with new cabinets, automation closed a switch that a person had opened |
| [restore-with-silent-radios-stalls-leader](restore-with-silent-radios-stalls-leader.md) | A restore with silent radios stalled the leader |
| [restored-repair-hides-later-fault](restored-repair-hides-later-fault.md) | A restored repair report hid a later fault |
| [restored-segment-stays-listed-dead](restored-segment-stays-listed-dead.md) | A restored segment beside a blown fuse is listed as dead for about 40 s |
| [restored-tag-not-enforced](restored-tag-not-enforced.md) | After a restore, a switch moved under a tag shown as confirmed |
| [restriction-falls-without-observation](restriction-falls-without-observation.md) | A restriction changed with no observation |
| [resume-without-log-identity-skips-events](resume-without-log-identity-skips-events.md) | A stream that resumed by version alone skipped events |
| [resupplied-possible-trip-stays-held](resupplied-possible-trip-stays-held.md) | A resupplied possible trip stayed held |
| [retests](retests.md) | Suspects that no line test could reach, a voltage bound that was too wide, and needless cuts |
| [retests-cycle-one-switch](retests-cycle-one-switch.md) | Retests close one switch four times |
| [retired-key-chooses-echoed-stamp](retired-key-chooses-echoed-stamp.md) | A retired key chose the stamp that dates a status |
| [retired-key-still-commands-switches](retired-key-still-commands-switches.md) | A retired field key still commanded every switch |
| [return-advice-loops-on-manual-tie](return-advice-loops-on-manual-tie.md) | A return to normal asked for itself without end |
| [return-after-replaced-fuse-strands-load](return-after-replaced-fuse-strands-load.md) | A return to normal soon after a fuse's replacement strands load |
| [return-and-probe-print-no-effect](return-and-probe-print-no-effect.md) | Several writes printed no effect |
| [return-approves-close-behind-dead-tie](return-approves-close-behind-dead-tie.md) | A return loaded an advisory backup through a tie that was dead when the plan was made |
| [return-approves-close-from-tie](return-approves-close-from-tie.md) | A return to normal approved a close that drew from a tie |
| [return-close-restores-through-tie](return-close-restores-through-tie.md) | After a trip in mid-transfer, a return's close restored load through a tie with no approval |
| [return-event-without-feeder-is-refused](return-event-without-feeder-is-refused.md) | A `return_to_normal` event with no feeder did nothing |
| [return-fails-across-fuse](return-fails-across-fuse.md) | A return to normal fails if a fuse lies in the transferred section, and the closing switch has no line test |
| [return-leaves-transfers](return-leaves-transfers.md) | A return to normal left switches off normal, with no notice |
| [return-loads-advisory-backup](return-loads-advisory-backup.md) | One feeder's return approved new load on an advisory backup |
| [return-releases-hold-silently](return-releases-hold-silently.md) | A return to normal ended a switch's hold, and printed that holds apply |
| [return-restores-advisory-neighbour](return-restores-advisory-neighbour.md) | One feeder's return restored an advisory neighbour |
| [return-undoes-neighbour-switching](return-undoes-neighbour-switching.md) | Returning one feeder undid an operator's switching on another |
| [returned-source-lacks-alarm](returned-source-lacks-alarm.md) | A returned source had no alarm while ties carried its load |
| [returning-last-write-discarded](returning-last-write-discarded.md) | A returning replica discarded a lost write with no conflict |
| [returning-sensor-clears-trip-suspect](returning-sensor-clears-trip-suspect.md) | A returning sensor clears the suspect of a possible trip |
| [reused-address-stops-gateways](reused-address-stops-gateways.md) | A removed replica's address, given to another, stopped the gateways |
| [reversed-tester-overlooked](reversed-tester-overlooked.md) | A tester beyond the live neighbour counted as unusable |
| [review-of-check-changes](review-of-check-changes.md) | Review of the changes to checks and tests |
| [revocation-lags](revocation-lags.md) | A replica that is cut off shows its history to a revoked token |
| [revocation-silences-detoured-neighbour](revocation-silences-detoured-neighbour.md) | A controller with no uplink and no valid peer key stayed silent |
| [rolling-replacement-erases-history](rolling-replacement-erases-history.md) | A rolling replacement erased the history |
| [rotation-blocks-removed-controllers-revocation](rotation-blocks-removed-controllers-revocation.md) | With two key generations, a removed controller ignored its empty grant |
| [rotation-keeps-removed-controller-grant](rotation-keeps-removed-controller-grant.md) | During a key rotation, a removed controller with no uplink kept its grant |
| [rotation-silences-detoured-controller](rotation-silences-detoured-controller.md) | With two key generations, a controller with no uplink can fall silent |
| [runtime-stalls](runtime-stalls.md) | Priorities in the event loop, and long turns that caused elections |
| [same-term-histories](same-term-histories.md) | Two histories that reached the same term lost acknowledged writes |
| [second-controller-stale-position](second-controller-stale-position.md) | A displaced controller process reported a stale position as fresh |
| [second-election-on-slow-disks](second-election-on-slow-disks.md) | Plans showed as applied late on slow disks, or through a lossy leader |
| [second-fuse-hides-first-fuse](second-fuse-hides-first-fuse.md) | A second blown fuse hid the first |
| [second-restore-forgets-lost-tag](second-restore-forgets-lost-tag.md) | A second restore forgot the first one's loss |
| [second-silent-meter-discards-measured-load](second-silent-meter-discards-measured-load.md) | A second silent meter discarded the measured load |
| [second-trip-after-blown-fuse](second-trip-after-blown-fuse.md) | An earlier passage kept a late report from clearing a segment |
| [sectionalizer-opens-under-fault-current](sectionalizer-opens-under-fault-current.md) | A sectionalizer was opened as dead under fault current |
| [seed-400196089](seed-400196089.md) | Automation energized a crew's outage just after new cabinets |
| [sensorless-outage-dated-late](sensorless-outage-dated-late.md) | An outage of a segment with no sensor was dated from the radio's return |
| [series-fuses-strand-their-supply](series-fuses-strand-their-supply.md) | Two possible trips in series stranded the segment before them |
| [settled-leads](settled-leads.md) | What became of the leads at `6ad9d68` |
| [shared-loss-singles-out-manual-recloser](shared-loss-singles-out-manual-recloser.md) | A recloser with no controller counted as tripped, and its load as zero |
| [shared-sag-unlists-blown-fuse](shared-sag-unlists-blown-fuse.md) | One lost datagram took a blown fuse off the outages |
| [short-sequence-strands-load](short-sequence-strands-load.md) | A silent recloser with one or two shots stranded load |
| [shot-ends-hold-of-operator-open](shot-ends-hold-of-operator-open.md) | A shot ended the hold of an operator's open |
| [shown-faults-cleared](shown-faults-cleared.md) | Shown faults counted as clear |
| [silence-across-marks-leaves-lateral-unproved](silence-across-marks-leaves-lateral-unproved.md) | Silence across both marks left a healthy lateral unproved |
| [silence-after-upgrade-spreads-fault](silence-after-upgrade-spreads-fault.md) | Silence just after an upgrade made healthy segments faulted |
| [silent-breaker-hides-overload](silent-breaker-hides-overload.md) | A silent breaker hid an overload |
| [silent-breaker-trip-omits-first-segment](silent-breaker-trip-omits-first-segment.md) | The faulted first segment behind a silent breaker was not listed |
| [silent-controller-at-closed-mark-strands-load](silent-controller-at-closed-mark-strands-load.md) | A controller that is silent at a closed mark strands load |
| [silent-held-switch-closed-by-hand](silent-held-switch-closed-by-hand.md) | An unreported close of a silent, held switch let automation energize the held segment |
| [silent-meter-keeps-spike](silent-meter-keeps-spike.md) | A spike beside a silent meter kept a backup full |
| [silent-meter-lowers-measured-load](silent-meter-lowers-measured-load.md) | A short radio outage left a segment's measured load too low |
| [silent-name-server](silent-name-server.md) | One silent name server kept healthy replicas from electing a leader |
| [silent-recloser-after-restart](silent-recloser-after-restart.md) | A later outage voided the proof of a silent recloser's trip |
| [silent-segment-keeps-cleared-fault](silent-segment-keeps-cleared-fault.md) | Open: a cleared fault between silent switches takes their backup out of use |
| [silent-sensor-lets-mark-erase-fault](silent-sensor-lets-mark-erase-fault.md) | An early closed mark erased a fault whose sensor was silent |
| [silent-tie-delays-isolation](silent-tie-delays-isolation.md) | A silent tie delayed isolation by the longest sequence in the network |
| [silent-tie-invents-trip](silent-tie-invents-trip.md) | Current that left through a silent tie proved a trip of a silent recloser |
| [simulated-collapse-ends-at-tie](simulated-collapse-ends-at-tie.md) | A simulated tie showed voltage on a collapsed segment |
| [slow-disk-schedule-delays-result](slow-disk-schedule-delays-result.md) | A command's result came 5 s late after the disks had recovered |
| [slow-link-never-gets-list](slow-link-never-gets-list.md) | An answer that took over 2 s never arrived |
| [slow-open-by-hand-is-not-held](slow-open-by-hand-is-not-held.md) | Automation closed a switch that a crew had cranked open |
| [slow-queries-retain-pooled-buffers](slow-queries-retain-pooled-buffers.md) | Slow uploads retained large pooled buffers |
| [slow-recovery-then-handover](slow-recovery-then-handover.md) | A plan was shown late after a slow recovery and a handover |
| [small-event-pages-exhaust-memory](small-event-pages-exhaust-memory.md) | Short pages of the history exhausted a replica's memory |
| [source-loss-during-operator-transfer-keeps-hold](source-loss-during-operator-transfer-keeps-hold.md) | A brief loss of the source kept the switch of an operator's transfer held |
| [split-segment-counted-twice](split-segment-counted-twice.md) | The report counted part of a split segment twice |
| [stale-approval-energizes-more](stale-approval-energizes-more.md) | An approval at an old version energized a segment that nobody reviewed |
| [stale-copy-revives-token](stale-copy-revives-token.md) | Repeating a refused command from an older copy of `cluster/` revived revoked tokens |
| [stale-live-record-confirms-tie-mark](stale-live-record-confirms-tie-mark.md) | A stale live record confirms a tie mark |
| [stale-record-ends-hold](stale-record-ends-hold.md) | A closed mark ended a hold on the stale record of a silent controller |
| [stale-status-ends-possible-trip](stale-status-ends-possible-trip.md) | A status from before a trip ended a silent recloser's possible trip |
| [stalled-readers-exhaust-memory](stalled-readers-exhaust-memory.md) | Answers that nobody read stayed in memory |
| [stalled-requests-block-all-writes](stalled-requests-block-all-writes.md) | Stalled requests never timed out, and blocked every write |
| [standby-breakers](standby-breakers.md) | A feeder with no segment ignored its mode, and crashed the leader |
| [standby-transformer-skews-powerflow](standby-transformer-skews-powerflow.md) | A dead standby transformer changed the load flow |
| [start-open-behind-open-by-hand](start-open-behind-open-by-hand.md) | A `start` switch opened in a first dead time, behind an open by hand |
| [start-open-behind-unsupplied-recloser](start-open-behind-unsupplied-recloser.md) | A `start` switch opens in the first dead time of a recloser that has lost its supply |
| [start-switch-opens-in-unreported-sequence](start-switch-opens-in-unreported-sequence.md) | A `start` switch opened in a first dead time that the leader had not seen |
| [stopped-clock](stopped-clock.md) | Proving a read with no clock, and correcting a clock that was suspended |
| [storm-outages-held-as-a-persons](storm-outages-held-as-a-persons.md) | A storm's outages were held as a person's |
| [stream-skips-events-after-old-disk](stream-skips-events-after-old-disk.md) | A resumed stream skipped an acknowledged write |
| [stuck-joint-never-retested](stuck-joint-never-retested.md) | A tie that had once been stuck was never used for a retest |
| [stuck-open-changes-proposed-version](stuck-open-changes-proposed-version.md) | The retry of a stuck open gives the proposed plan a new version |
| [stuck-opens-cancel-proposal](stuck-opens-cancel-proposal.md) | Retries of two stuck opens cancelled an advisory proposal |
| [stuck-retry-cancels-approved-plan](stuck-retry-cancels-approved-plan.md) | The retry of a stuck switch cancels a plan as soon as it is approved |
| [stuck-retry-replaces-proposed-plan](stuck-retry-replaces-proposed-plan.md) | The retry of a stuck close replaces the proposed plan |
| [stuck-tie-hides-overload](stuck-tie-hides-overload.md) | A stuck tie's retry hid an overload |
| [stuck-tie-retry-audited-as-tag-block](stuck-tie-retry-audited-as-tag-block.md) | The auditor took a stuck tie's retry for a block that outlasts its tag |
| [stuck-tie-voids-measurement](stuck-tie-voids-measurement.md) | A stuck tie's retries kept a feeder from being measured |
| [stuck-ties-starve-working-tie](stuck-ties-starve-working-tie.md) | Two stuck ties starved a working one |
| [substation-gateways-break-local-isolation](substation-gateways-break-local-isolation.md) | With a gateway for each substation, controllers beside a tie could not isolate |
| [supply-only-overrides-advisory](supply-only-overrides-advisory.md) | A feeder's supply-only mode lifted its substation's advisory mode |
| [supply-returns-during-cabinet-replacement](supply-returns-during-cabinet-replacement.md) | A supply that returns during a cabinet's replacement has no cold load |
| [suspect-behind-fuse-blocks-tie](suspect-behind-fuse-blocks-tie.md) | A suspect behind a fuse kept a tie from restoring its clear neighbours |
| [suspect-hides-supply-behind-it](suspect-hides-supply-behind-it.md) | A live segment behind a suspect with no sensor stayed listed as dead |
| [suspects-wait-without-line-test](suspects-wait-without-line-test.md) | A healthy suspect stayed dead although the auditor found a safe way to it |
| [suspend-misdates-cold-load](suspend-misdates-cold-load.md) | A suspend of the replicas shortened or ended a cold load |
| [suspend-shortens-dead-time](suspend-shortens-dead-time.md) | After a suspend of every replica, a pickup had no cold load |
| [suspended-replica-serves-stale-repairs](suspended-replica-serves-stale-repairs.md) | After a suspend, a replica served its earlier ranking of repairs as current |
| [switch-release-frees-other-segments](switch-release-frees-other-segments.md) | "Release the hold" on a switch left it held, and energized other segments |
| [switch-state-listed-twice](switch-state-listed-twice.md) | `GetSwitchStates` listed a switch twice |
| [switching-after-sag-unlists-blown-fuse](switching-after-sag-unlists-blown-fuse.md) | An open just after a sag kept a blown fuse off the outages |
| [sync-cannot-repair-bare-majority](sync-cannot-repair-bare-majority.md) | With a replica down, `admin sync` could not supersede a failed change |
| [sync-supersedes-logged-revocation](sync-supersedes-logged-revocation.md) | `admin sync` superseded a confirmed revocation |
| [tag-behind-fuse-never-confirmed](tag-behind-fuse-never-confirmed.md) | A tag with no boundary controller was never confirmed while a replica was down |
| [tag-calls-ordered-segment-dead](tag-calls-ordered-segment-dead.md) | A confirmed tag called a segment dead that an open order had supplied |
| [tag-confirmed-behind-unfenced-tie](tag-confirmed-behind-unfenced-tie.md) | A tag was confirmed behind a tie that the earlier cluster could still close |
| [tag-ignores-reclosing-gained-beyond-tie](tag-ignores-reclosing-gained-beyond-tie.md) | A tag stayed confirmed when the feeder that supplied it through a tie gained reclosing |
| [tag-of-cluster-before-restore](tag-of-cluster-before-restore.md) | A tag of the cluster before a restore did not stop closing |
| [tag-page-freezes-console](tag-page-freezes-console.md) | Thousands of tags freeze the console's list of tags |
| [tag-place-says-dead-when-live](tag-place-says-dead-when-live.md) | `tags place` called a live segment dead |
| [tag-relies-on-outdated-open](tag-relies-on-outdated-open.md) | A tag relied on an open that had not happened, or had ended |
| [tag-warnings-missing-at-fuses](tag-warnings-missing-at-fuses.md) | Two warnings about a tag were missing behind a fuse |
| [tags-place-omits-ignored-attestation](tags-place-omits-ignored-attestation.md) | `tags place` dropped the warning that an attestation was ignored |
| [takeover-hides-earlier-stop](takeover-hides-earlier-stop.md) | A restore or a takeover hid an operator's stop of closing |
| [takeover-refused-after-reversal](takeover-refused-after-reversal.md) | A takeover was refused after an interrupted reversal of `set-group` |
| [takeover-refuses-rotated-admin-token](takeover-refuses-rotated-admin-token.md) | A takeover named no way out if its survivor had missed a new administrator token |
| [takeover-sends-uncommitted-closes](takeover-sends-uncommitted-closes.md) | A takeover sent closes that had never committed |
| [takeover-skips-survivor-after-manifest-copy](takeover-skips-survivor-after-manifest-copy.md) | A takeover removed a survivor that held the newest log |
| [takeover-strands-every-outage](takeover-strands-every-outage.md) | After a takeover, no outage on an ordinary fleet was restored without a line test |
| [temporary-fault-returns-at-open-mark](temporary-fault-returns-at-open-mark.md) | A cleared temporary fault returned at an open mark |
| [third-close-strands-tied-lateral](third-close-strands-tied-lateral.md) | Three untested closes stranded a zone with a tied lateral |
| [third-interruption-refused](third-interruption-refused.md) | A search ended before it had tested every healthy suspect |
| [three-faults-leave-untested-suspect](three-faults-leave-untested-suspect.md) | Three simultaneous faults leave a healthy suspect untested (open) |
| [tie-closed-beside-live-line-tag](tie-closed-beside-live-line-tag.md) | A crew's tie exposed a tag to a reclose |
| [tie-in-doubt-hides-operator-open](tie-in-doubt-hides-operator-open.md) | A tie in doubt hid what an operator's open cut off |
| [tie-mark-blocks-fault-reinstatement](tie-mark-blocks-fault-reinstatement.md) | An early closed mark of a tie kept a late open mark from reinstating a fault |
| [tie-mark-clears-suspect-beside-fuse](tie-mark-clears-suspect-beside-fuse.md) | An early closed mark of a tie clears the segment beside a possibly tripped fuse |
| [tie-mark-erases-possible-trip-suspect](tie-mark-erases-possible-trip-suspect.md) | An early closed mark of a tie erased the suspect of a replaced fuse |
| [tie-mark-faults-fused-lateral](tie-mark-faults-fused-lateral.md) | Marking a manual tie closed placed a fault in a healthy fused lateral |
| [tie-mark-hides-unreported-trip](tie-mark-hides-unreported-trip.md) | A closed mark on a tie hid an unreported trip |
| [tie-onto-bolted-fault-strands-supplier](tie-onto-bolted-fault-strands-supplier.md) | A tie that met a bolted fault stranded the feeder that supplied it |
| [tie-supply-ends-operator-hold](tie-supply-ends-operator-hold.md) | A crew's tie ends the hold of an operator's open (no bug) |
| [ties-in-doubt-invent-overload](ties-in-doubt-invent-overload.md) | Ties in doubt caused measured overloads that did not exist |
| [time-limit-seeds](time-limit-seeds.md) | Late restoration and isolation in `fuzz`, by cause |
| [transfer-open-explains-crew-outage](transfer-open-explains-crew-outage.md) | A transfer's open explained a crew's outage |
| [transfer-repeats-close-without-supply](transfer-repeats-close-without-supply.md) | A transfer repeated its close while the new supply was dead |
| [transfer-search-never-repeated](transfer-search-never-repeated.md) | A search for a transfer was never made |
| [transfer-strands-load-behind-fuse](transfer-strands-load-behind-fuse.md) | A transfer dropped the load behind a replaced fuse, and did not restore it |
| [transfer-strands-load-behind-silent-sectionalizer](transfer-strands-load-behind-silent-sectionalizer.md) | A transfer interrupted load that it could not supply again |
| [transfer-waits-for-search-pause](transfer-waits-for-search-pause.md) | A transfer that had become possible waited for up to 80 s |
| [travelling-switch-keeps-stale-position](travelling-switch-keeps-stale-position.md) | A travelling switch was answered as closed |
| [trip-after-reclose-faults-healthy-zone](trip-after-reclose-faults-healthy-zone.md) | A trip just after a fuse blows on a reclose leaves a healthy zone faulted (open) |
| [trip-at-end-of-block-is-held](trip-at-end-of-block-is-held.md) | A trip at the end of a block is held as a lockout by hand |
| [trip-before-failure-is-seen](trip-before-failure-is-seen.md) | An operator's open stayed `failed`, although its switch had opened before anyone saw that |
| [trip-beyond-open-tie-hides-blown-fuse](trip-beyond-open-tie-hides-blown-fuse.md) | A trip on another feeder explained a blown fuse's current |
| [trip-during-open-drops-hold](trip-during-open-drops-hold.md) | A trip upstream during an operator's open let automation backfeed the load that the open was to drop |
| [trip-explains-open-of-unmarked-tie](trip-explains-open-of-unmarked-tie.md) | A trip explained the open of an unmarked tie |
| [trip-filed-under-earlier-incident](trip-filed-under-earlier-incident.md) | A trip was filed under an earlier incident |
| [trip-just-after-new-cabinets-beside-hold](trip-just-after-new-cabinets-beside-hold.md) | Clock drift raises a verdict 32 s after new cabinets |
| [trip-on-bolted-fault-ends-adapter-history](trip-on-bolted-fault-ends-adapter-history.md) | A recloser's trip on a bolted fault ended its adapter's history |
| [trip-raises-capacitor-current](trip-raises-capacitor-current.md) | A trip and a falling forecast overload a capacitor's line |
| [trip-with-no-flag-shows-on-one-side](trip-with-no-flag-shows-on-one-side.md) | A recloser's trip onto a bolted fault left its load side clear |
| [two-advised-closes-overload-backup](two-advised-closes-overload-backup.md) | One answer advised two closes by hand on the same headroom |
| [two-advised-ties-parallel-sources](two-advised-ties-parallel-sources.md) | Two closes by hand onto one segment passed the check at the same time |
| [two-faults-in-loop-share-one-entry](two-faults-in-loop-share-one-entry.md) | A second fault's current cleared the zone of the first |
| [two-trips-in-loop-strand-segment](two-trips-in-loop-strand-segment.md) | Two trips in a loop left a healthy segment unproved |
| [unanswered-test-energizes-suspect](unanswered-test-energizes-suspect.md) | A switch with no line test closed onto the suspect of an unanswered test |
| [unblock-raises-left-blocked-alarm](unblock-raises-left-blocked-alarm.md) | Every release of a tag raised a false `reclosing_left_blocked` |
| [uncommitted-write-stops-all-closing](uncommitted-write-stops-all-closing.md) | A write that never committed stopped all closing |
| [undated-outage-gets-full-cold-load](undated-outage-gets-full-cold-load.md) | An outage of seconds counted with the highest cold load |
| [undecidable-despite-tester-on-third-feeder](undecidable-despite-tester-on-third-feeder.md) | A segment counted as undecidable, although a transfer let it be tested |
| [undirected-flag-behind-unmarked-tie](undirected-flag-behind-unmarked-tie.md) | Undirected flags behind an unmarked tie blamed the wrong fuse |
| [undirected-flags-in-loop](undirected-flags-in-loop.md) | The auditor gave undirected flags a direction in a loop |
| [unequal-history-days-blocks-wait](unequal-history-days-blocks-wait.md) | `status --wait` never ended once a replica kept more days of history than its peers |
| [unindicated-dnp3-breaker-unlists-blown-fuse](unindicated-dnp3-breaker-unlists-blown-fuse.md) | Over DNP3, a blown fuse behind a breaker with no indicator is not listed |
| [unknown-supply-raises-no-alarm](unknown-supply-raises-no-alarm.md) | A segment that was live from an unknown supply raised no alarm |
| [unlogged-heartbeat-lowers-verdict](unlogged-heartbeat-lowers-verdict.md) | A heartbeat that was not logged lowered a verdict |
| [unlogged-status-vouches-for-supply](unlogged-status-vouches-for-supply.md) | After a restore, dead segments were missing from the outages, and live ones were listed as dead |
| [unmarked-close-clears-fault](unmarked-close-clears-fault.md) | A fault during an unmarked close counted as clear |
| [unmarked-close-hides-unsensed-fault](unmarked-close-hides-unsensed-fault.md) | A fault behind an unmarked close is placed on the supply side (partly open) |
| [unmarked-open-hides-trip-of-manual-recloser](unmarked-open-hides-trip-of-manual-recloser.md) | An unmarked open cleared the fault behind a tripped recloser with no controller (partly open) |
| [unmarked-open-proves-another-switch-open](unmarked-open-proves-another-switch-open.md) | An open that awaited its mark made another switch count as open |
| [unmarked-open-proves-fuse-open](unmarked-open-proves-fuse-open.md) | An unmarked open was taken for a blown fuse |
| [unmarked-open-upstream-of-trip](unmarked-open-upstream-of-trip.md) | A recloser's trip hid an unmarked open on its supply side |
| [unobserved-tag-shown-as-not-live](unobserved-tag-shown-as-not-live.md) | A tag with silent controllers was listed as not live |
| [unordered-open-holds-trip-outage](unordered-open-holds-trip-outage.md) | A person's open held the outage of an earlier trip |
| [unproved-election-cancels-return](unproved-election-cancels-return.md) | An unproved election cancelled a return between its open and its close |
| [unproved-election-forgets-failed-test](unproved-election-forgets-failed-test.md) | An unproved election and a new cabinet forgot a failed line test |
| [unproved-lateral-advised-to-repair](unproved-lateral-advised-to-repair.md) | A healthy lateral behind a manual switch was advised a repair |
| [unproved-segment-listed-as-no-path](unproved-segment-listed-as-no-path.md) | An unproved segment beside an operable tie was listed as `no_path` |
| [unread-forwarded-answers-block-operators](unread-forwarded-answers-block-operators.md) | One viewer's unread answers blocked every forwarded answer at a follower |
| [unrelated-radio-return-clears-unproved-fault](unrelated-radio-return-clears-unproved-fault.md) | A tie mark erased a pending verdict behind a silent breaker |
| [unrelated-trip-explains-open-by-hand](unrelated-trip-explains-open-by-hand.md) | An unrelated trip explained an outage that a person had begun |
| [unreported-reclose-hides-overload](unreported-reclose-hides-overload.md) | A breaker that reclosed in silence raised no overload |
| [unreported-source-loss-adds-cold-load](unreported-source-loss-adds-cold-load.md) | An unrecorded outage added cold load that no close had reserved |
| [unresolved-gateway-name-stops-replicas](unresolved-gateway-name-stops-replicas.md) | One gateway name that did not resolve kept every replica from starting |
| [unresolved-name-stops-gateway](unresolved-name-stops-gateway.md) | One replica name that did not resolve kept a gateway from starting |
| [unrestored-load-sweep](unrestored-load-sweep.md) | Four cases in which healthy load stayed off |
| [unsecured-events-overflow](unsecured-events-overflow.md) | Every replica dropped the events that awaited their securing |
| [unsecured-plan-shown-applied](unsecured-plan-shown-applied.md) | The console and the history showed a plan as applied, and it was then lost |
| [unseen-rollback-sweep](unseen-rollback-sweep.md) | What the fuzzer found once it drew unseen rollbacks |
| [unseen-trip-beside-restricted-segment](unseen-trip-beside-restricted-segment.md) | An unseen trip left a faulted segment clear, beyond a restricted one |
| [unsensed-pickup-frees-capacity](unsensed-pickup-frees-capacity.md) | The planner offered a backup's capacity twice, for a moment |
| [untested-close-behind-open-during-test](untested-close-behind-open-during-test.md) | A close with no line test energized a fault that a test had just met |
| [untraced-seeds](untraced-seeds.md) | Eight wrong estimates that the fuzzer found |
| [unverified-switch-loses-position](unverified-switch-loses-position.md) | A model change recorded an open, held switch as closed |
| [up-cannot-resume-after-new-switch](up-cannot-resume-after-new-switch.md) | `up` could not resume after a model change added a controller |
| [up-overwrites-deployed-cluster](up-overwrites-deployed-cluster.md) | `up --dir .` overwrote a deployment's cluster directory |
| [up-resume-holds-reclosing-feeder](up-resume-holds-reclosing-feeder.md) | `fenmark up` resumed a recloser in a dead time as held |
| [upgrade-ends-old-survivor-and-learner](upgrade-ends-old-survivor-and-learner.md) | In mid-upgrade, an old survivor and an old learner exited |
| [upgrade-forgets-patrol-reports](upgrade-forgets-patrol-reports.md) | An upgrade discarded the patrol reports of a dead zone |
| [upgrade-invents-holds-and-faults](upgrade-invents-holds-and-faults.md) | The upgrade from `238b796` invented holds and faults |
| [upgrade-marks-held-fault-repaired](upgrade-marks-held-fault-repaired.md) | The upgrade from format 1 took a held fault as repaired |
| [upgrade-reinstates-released-hold](upgrade-reinstates-released-hold.md) | The upgrade held a segment again whose hold had been released |
| [upgrade-test-depends-on-boot-id](upgrade-test-depends-on-boot-id.md) | The upgrade tests passed only until the machine restarted |
| [upgraded-forecast-misstates-scale](upgraded-forecast-misstates-scale.md) | An earlier release's forecast was shown as in force before its first step |
| [upgraded-manifest-never-secured](upgraded-manifest-never-secured.md) | After an upgrade, `admin sync` failed whenever a replica was down |
| [upgraded-replicas-disagree-on-history](upgraded-replicas-disagree-on-history.md) | After an upgrade, a new replica had other events than its peers |
| [urgent-alarms-flash](urgent-alarms-flash.md) | Urgent alarms flashed in normal work |
| [verdict-lowered-without-observation](verdict-lowered-without-observation.md) | Verdicts changed with no new observation |
| [verdict-tightens-without-observation](verdict-tightens-without-observation.md) | A verdict changed back and forth with no new observation |
| [void-test-removes-another](void-test-removes-another.md) | The removal of a void test removed another |
| [voltage-collapse-clears-shown-fault](voltage-collapse-clears-shown-fault.md) | A voltage collapse before the trip cleared the faulted zone |
| [voltage-dip-misaligns-outage-counts](voltage-dip-misaligns-outage-counts.md) | After a dip at some switches, a breaker closed onto a shown fault |
| [voltage-returns-during-grant-open](voltage-returns-during-grant-open.md) | A false flag at a brief loss of the source opened an adapted switch live |
| [voter-blocks-key-retire](voter-blocks-key-retire.md) | The voter kept `key retire` refused |
| [waiting-load-becomes-held-after-return](waiting-load-becomes-held-after-return.md) | Load that waited after its source's return became held |
| [waiting-tags-stall-leader](waiting-tags-stall-leader.md) | Tags on silent feeders stalled every leader after a restart |
| [wal-damage-undetected](wal-damage-undetected.md) | A damaged or missing write-ahead log passed for an intact store |
| [wall-clock-step-changes-durations](wall-clock-step-changes-durations.md) | A step of the wall clock changed the report |
| [withdrawal-ends-backup-return](withdrawal-ends-backup-return.md) | Withdrawing one feeder's return ended a separate return of its backup |
| [withdrawal-misses-backup-return](withdrawal-misses-backup-return.md) | A withdrawal said that no return was pending, and the backup's then moved live load |
| [withdrawn-return-keeps-approval](withdrawn-return-keeps-approval.md) | A withdrawn return still closed a switch in advisory mode |
| [witness-set-takes-absent-controllers](witness-set-takes-absent-controllers.md) | A model change made witnesses of controllers that were not installed |
| [witness-with-failed-disk-is-kept](witness-with-failed-disk-is-kept.md) | A witness that answered but could not save was never replaced |
| [witnesses-lose-disks-after-answering](witnesses-lose-disks-after-answering.md) | Three intact replicas never elected a leader |
| [wrong-explanations-of-a-passage](wrong-explanations-of-a-passage.md) | A new cabinet or a tie in doubt invented a blown fuse, and an order hid one |
| [zero-padded-id-releases-other-tag](zero-padded-id-releases-other-tag.md) | `tags release 010` released tag 8 |

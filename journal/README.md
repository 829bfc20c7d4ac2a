# Journal

One entry for each design decision: the problem, the options with their measurements, what failed, and the choice.
Figures here are from the commits that the entries name. [docs/](../docs) describes the present product.

## Supervisor

| entry | decision |
| --- | --- |
| [authority-split](authority-split.md) | How utilities divide authority between the centre and the field, and why only the open is delegated. |
| [level-triggered-leader](level-triggered-leader.md) | The leader derives each action from the log and the newest statuses, which every replica holds. |
| [stage-interfaces](stage-interfaces.md) | What each stage of the leader may call, and how wide that remains. |
| [estimator](estimator.md) | The log stores events, and one estimator derives what may be energized; compared with the rules that it replaced. |
| [evidence](evidence.md) | Which status describes the present outage, with the counterexample behind each rule. |
| [hidden-faults](hidden-faults.md) | How a failed line test is divided to find a fault that no indicator showed. |
| [sectionalizing](sectionalizing.md) | Opening feeders into sections at the trip, to save a round of that search; since removed. |
| [close-release](close-release.md) | Peers isolate, and the supervisor closes after it reads the opens back; two other designs lost. |
| [silence-timeout](silence-timeout.md) | How long to wait for a controller before planning around it. |
| [planner-search](planner-search.md) | The restoration search, against exhaustive search and the best known plans. |
| [expected-time](expected-time.md) | Dividing a pickup among closes for the least expected time, and limits for each independent outage. |
| [early-cuts](early-cuts.md) | Cutting an outage between its ties at the first report, and the storm figures of the planner. |
| [slow-switches](slow-switches.md) | Capacity that a chain of slow closes reserved, and dead closes that gained too little. |
| [waiting-closes](waiting-closes.md) | A chain of closes is released at once, and each waits at its switch for supply. |
| [repair-order](repair-order.md) | Ranking open faults by what their repair restores. |
| [limit-check](limit-check.md) | A rating and voltage check that stays true when more switches open. |
| [cold-load-bounds](cold-load-bounds.md) | Load bounds that are safe and within 2%: measured outages, and trips of silent reclosers. |
| [model-change](model-change.md) | Replacing the network while the cluster runs. |
| [zones](zones.md) | Grants and verdicts by zone, ordinary laterals, and their measured cost. |
| [lateral-incidents](lateral-incidents.md) | One logged incident for fault current that no trip explains, and what ends it. |
| [three-valued-supply](three-valued-supply.md) | Live, dead or unknown, derived and not logged. |
| [counters](counters.md) | The count rule, the counterexamples to its first design, its oracle and shadow mode. |
| [estimator-switch-over](estimator-switch-over.md) | Replacing the estimator with that rule and logged restrictions. |
| [timeline](timeline.md) | Holds, silent positions and failed sets without the old estimator. |
| [lost-sources](lost-sources.md) | A lost source as a logged fact that still counts as a source, and allowances in the planner. |
| [switching-orders](switching-orders.md) | Keeping automation out of manual work, and reserving its load. |
| [repair-findings](repair-findings.md) | What a repair report says about a zone and its laterals. |
| [device-ids](device-ids.md) | A switch has one id, and a rename is explicit. |
| [retry-backoff](retry-backoff.md) | Retries of a stuck switch. |
| [two-interruptions-per-search](two-interruptions-per-search.md) | Searching for a hidden fault within one interruption. |
| [reclose-blocks](reclose-blocks.md) | Blocking reclosing for tags, waiting for the lockout, and what ordinary equipment still breaks. |
| [dead-times](dead-times.md) | When to pick up load in a reclosing sequence, the designs that lost, and what keeps the storms from their targets. |
| [per-phase-limits](per-phase-limits.md) | The per-phase load flow, and which cases the limit check solves. |
| [possible-positions](possible-positions.md) | One answer for the positions of a switch, and what proves an open mark. |
| [validated-verdicts](validated-verdicts.md) | One function lowers a verdict, with a proof. |
| [indistinguishable-faults](indistinguishable-faults.md) | Faults that the readings do not locate, with their two histories. |

## Replication and the replica's runtime

| entry | decision |
| --- | --- |
| [replica-recovery](replica-recovery.md) | Rejoining after an empty, old or corrupt disk, and Pebble against bbolt. |
| [election-timing](election-timing.md) | Seeded election timers outside the Raft library. |
| [partial-failures](partial-failures.md) | Handing over against routing through a follower, slow disks, and power cuts. |
| [server-runtime](server-runtime.md) | The event loop's queues, port reservation and the strict JSON codec. |
| [runtime-steady-state](runtime-steady-state.md) | The leader's CPU cost with no fault. |
| [runtime-overload](runtime-overload.md) | What happens past the supervisor's capacity. |
| [leader-capacity](leader-capacity.md) | Planning on workers, what each step gained in a blackout, and why its target is missed. |
| [leader-turns](leader-turns.md) | What bounds a turn of the leader, its serial profile, and which targets remain missed. |
| [lost-grid](lost-grid.md) | What bounds the leader when every source is lost, when a long turn deposes it, and what still fails at full size. |
| [idle-outages](idle-outages.md) | Why an unchanged outage is not planned again, and what wakes it. |
| [where-the-time-goes](where-the-time-goes.md) | The hurricane at 200,000 controllers, by phase and beside its limit. |
| [full-size-runs](full-size-runs.md) | The hurricane and the lost grid at 200,000 controllers, before and after the work on the leader. |
| [dividing-the-leader](dividing-the-leader.md) | Admission on workers with read sets, each change's gain, and why a blackout's target is missed. |
| [leader-against-the-release](leader-against-the-release.md) | A blackout and two smaller storms, timed alternately with the last release. |
| [cost-of-the-fixes](cost-of-the-fixes.md) | Hurricanes, ice storms and a blackout after the last fixes, beside the release. |
| [needless-planning](needless-planning.md) | Reviews, searches and admissions that found nothing. |
| [breakers-first](breakers-first.md) | Opening the breakers of a lost grid before its outages are logged. |
| [replica-size](replica-size.md) | What a replica's memory holds, and what was removed. |
| [queries-beside-the-loop](queries-beside-the-loop.md) | Proving and answering a query with no turn of the leader. |
| [first-turn](first-turn.md) | What a new leader of a large utility does before its first close. |
| [million-controllers](million-controllers.md) | Sharded intake against gathering at a gateway, the cost by size, and a storm at a million controllers. |
| [gateway](gateway.md) | Two gateways for a substation with no probes, and what bundling datagrams saves. |
| [first-release-data](first-release-data.md) | Testing the upgrade with data that the released programs wrote in a storm. |
| [credentials](credentials.md) | Tokens, certificates and field keys in a signed manifest outside the log. |
| [narrow-peer-link](narrow-peer-link.md) | Pacing bulk data between replicas. |
| [diverged-log](diverged-log.md) | A diverged replica sets its log aside, and rejoins. |
| [sites](sites.md) | The voter, the takeover and its fencing, narrow links and rolling upgrades. |
| [group](group.md) | Changing the group while it runs, and what a review of the takeover found. |
| [history-ids](history-ids.md) | Telling two histories of one term apart. |
| [remaining-losses](remaining-losses.md) | The ways to lose an acknowledged write that remain. |

## Field link

| entry | decision |
| --- | --- |
| [field-link](field-link.md) | The cost of authentication, fresh peer evidence, and the controller's schedule. |
| [radio-pacing](radio-pacing.md) | Retries, copies and heartbeats, and what makes the tail of `restore_s`. |
| [backhaul](backhaul.md) | Routes through peers around a substation's lost uplink. |
| [peer-relay](peer-relay.md) | Relaying statuses through a neighbour: left out at first, and later built as detours. |
| [compact-reports](compact-reports.md) | The field format, deferred reports, and learning a narrow collector. |
| [feeder-gathering](feeder-gathering.md) | Pacing by the uplink's backlog won; gathering by feeder and polls on demand lost. |
| [detours](detours.md) | Copies through neighbours instead of copies on one link. |
| [local-isolation-on-ordinary-equipment](local-isolation-on-ordinary-equipment.md) | Grants with imperfect indicators and start interlocks, batteries, and the cold load of a reclose. |
| [dnp3-adapter](dnp3-adapter.md) | Leases, select timeouts and new cabinets in place of the guarantees that a real device lacks. |

## Operators and input files

| entry | decision |
| --- | --- |
| [console-read-models](console-read-models.md) | What the console reads, and how it stays off the event loop. |
| [consoles-in-a-storm](consoles-in-a-storm.md) | What the consoles' surveys cost, and what bounds them. |
| [allowance-auctions](allowance-auctions.md) | Priority under an allowance, across all areas. |
| [reads-at-scale](reads-at-scale.md) | Surveys, rankings, lists and a replica's start with 25,000 open outages. |
| [history-store](history-store.md) | Keeping timelines and the audit log beyond log compaction. |
| [input-decoding](input-decoding.md) | A JSON decoder that reports all of a file's problems in one pass. |
| [network-import](network-import.md) | Converting pandapower and MATPOWER networks. |
| [opendss-import](opendss-import.md) | Solving an OpenDSS circuit, and reducing it to a radial model. |

## Simulation and checking

| entry | decision |
| --- | --- |
| [plant-ordering](plant-ordering.md) | One serial history from separate feeder processes. |
| [real-plant](real-plant.md) | Late sensing, closes that need their supply, radio bursts, and the restored regression cases. |
| [pooled-benchmark](pooled-benchmark.md) | Pooled figures, a floor for each sample, and the sparse family of networks. |
| [auditor-review](auditor-review.md) | Doctored traces against each change to the auditor, and the gaps that they found. |
| [field-processes](field-processes.md) | Small device processes, and 120,000 controllers on one machine. |
| [multi-host-runs](multi-host-runs.md) | Agreeing on time and events across machines. |
| [generators](generators.md) | The shape of generated networks and storms. |
| [test-driver](test-driver.md) | One API client for `run` and `simulate`. |
| [auditor](auditor.md) | Computing blocked time without the planner, and the auditor's own errors. |
| [randomized-simulation](randomized-simulation.md) | What the fuzzer draws, and what counts as caught. |
| [simulation-speed](simulation-speed.md) | Huge pages and prefetching, and what gained nothing. |
| [hurricane](hurricane.md) | What kept the storms from finishing, what they leave dead by cause, and each target beside its floor. |
| [storm-tail](storm-tail.md) | What leaves healthy load dead in a storm, and what forbids a p99 of 75 s. |
| [baseline](baseline.md) | The commits that later speed is compared with, and their figures. |
| [release-figures](release-figures.md) | The last comparisons with earlier commits, and the figures that the manual no longer has. |
| [close-model](close-model.md) | Sizing the Promela model for an exhaustive search. |
| [independent-check](independent-check.md) | The soak test's linearizability check, and what a separate review found. |
| [last-check](last-check.md) | The promises checked on an ordinary fleet of real processes, and the earlier releases' data. |
| [check-after-the-last-fixes](check-after-the-last-fixes.md) | The promises checked again on real processes, with DNP3 devices and restores, and each failure's cause. |
| [dependency-review](dependency-review.md) | The code read against Raft, Pebble, Connect, pandapower and MATPOWER. |
| [operator-advice](operator-advice.md) | One source for causes, counts and next actions, and how a sent write is cancelled. |
| [undecidable](undecidable.md) | Another history as the only excuse for a dead segment, and what stays a violation. |
| [audit-speed](audit-speed.md) | A path search that no longer gives up, and a million switches. |
| [simulator-review](simulator-review.md) | The plant, the radio and the fuzzer's draws, read by a second reviewer. |
| [estimator-oracle](estimator-oracle.md) | The estimator against enumerated histories and against the plant, and what that found. |
| [plant-equipment](plant-equipment.md) | Reclosing, lost sources and batteries in the plant, and what a deployment refuses. |
| [audit-ordinary-equipment](audit-ordinary-equipment.md) | How the audit reads the promises on that equipment. |
| [fuzz-ordinary-equipment](fuzz-ordinary-equipment.md) | The truth monitor, the replay and the audit for that equipment, and for orders. |
| [start-switch-opens](start-switch-opens.md) | Why the leader opens a switch that cannot abort, and its grant is only the fallback. |
| [sweeps-of-ordinary-equipment](sweeps-of-ordinary-equipment.md) | Failures in new seeds, and why a deployment now accepts reclosing and `start` interlocks. |
| [review-of-ordinary-equipment](review-of-ordinary-equipment.md) | An independent review of the plant, the auditor and the changed tests. |
| [review-of-the-checks](review-of-the-checks.md) | Which relaxed checks stand, and what became of the old estimator's tests. |
| [review-of-the-last-changes](review-of-the-last-changes.md) | An independent review with doctored traces and shifted regression cases, and of the claims that a failure is unavoidable. |
| [review-of-the-relaxed-checks](review-of-the-relaxed-checks.md) | An independent review of wider exemptions and of the riskiest changes, with four defects. |
| [review-of-protocols](review-of-protocols.md) | An independent review of diverged logs, dead closes and the adapter. |
| [unproved-positions-in-the-audit](unproved-positions-in-the-audit.md) | When a wait beside an open mark or an order is undecidable. |
| [conflicts-in-the-fault-test](conflicts-in-the-fault-test.md) | Further demands that no supervisor can meet together. |
| [release-under-the-corrected-checks](release-under-the-corrected-checks.md) | What the corrected checks gained, and what the product did. |
| [review-of-the-speed-work](review-of-the-speed-work.md) | An independent review of the faster auditor, and of the tests that changed with the leader. |
| [review-of-the-final-checks](review-of-the-final-checks.md) | An independent review of the later changes to the checkers, and the exemptions that could be removed. |
| [true-answers](true-answers.md) | A check of the report, the alarms and the effects against the plant. |
| [successor-check](successor-check.md) | A leader compared with one that is built from its snapshot. |
| [stranded-seeds](stranded-seeds.md) | The fuzz seeds that still strand load, by cause. |
| [review-of-corrected-checks](review-of-corrected-checks.md) | An independent review of each change to a checker. |
| [review-of-the-last-fixes](review-of-the-last-fixes.md) | An independent review of the tests that changed with the last fixes, three gaps in holds, and four exemptions. |

## Bugs

[bugs/](bugs/README.md) has an entry for each bug. [open-leads](open-leads.md) lists the suspected ones.

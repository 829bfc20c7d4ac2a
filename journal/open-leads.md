# Suspected bugs

Testers and reviewers (models) noted these. The [replayed seeds](bugs/replayed-leads.md) have cases, or pass near `fec142fd`.

## Reproduced, with no test

These seeds failed with `--ordinary --practices`, and have no case. Few were examined. A seed is valid only at its commit. The [sweeps](sweeps-of-ordinary-equipment.md) have the counts.

| commit | what | seeds |
| --- | --- | --- |
| `ec42ee67` | A plan shows as applied late. The first seed has a disk that takes 3.6 s to sync. | 31031203, 31031712, 31032329, and with `--devices dnp3` 31130515 |

- On real processes, `GetFeeder` showed a blown fuse's lateral as live for over 5 s around a failure ([last check](last-check.md)).
- All three runs of `soak --ordinary` in that check stranded load, and in one, two blocks of reclosing outlasted their tags by 25 and 27 s. The soak's check of approvals ignores that a return to normal replaces one.
- At `a1110f01`, 177 of the 200,000 default seeds from 61000001 failed, and 152 of those restored late or stranded load. The five unsafe ones have cases, and fail at `4c09f4e0` too. These have none, and are not traced:

  | failure | seeds |
  | --- | --- |
  | A plan shows as applied late | 61025846, 61191770 |

- Near `4c912f05`, 9 of the 8,000 default seeds from 750000001 strand load or restore it late. Two do so in 2 of 10 runs each, against none before the validated verdicts.
  750002783 is `new-cabinet-misses-start-of-outage`. In 750002888, an indicator that is marked bad between three faults leaves a doubtful segment that no line test reaches.
- At `389e8d54`, `closed-mark-locates-neighbours-fault` passes 200 seeds under both conditions. No fix is known for the [widening of a failed test](needless-planning.md) that its seed 7 showed.
- After a crew's lockout in a dead time, a tie still closed in 2 of 4 real runs of 12 feeders. The one traced close came 1.6 s after the lockout, which is within the command lifetime.
- At `7d5d3ccf`, the [DNP3 storm](dnp3-adapter.md#storms) of seed 13 never plans a clear segment that has a supply at two switches.
- One real storm of 60 faults on 100 ordinary feeders, with a leader kill and a load average near 50, broke only promise 6, and stranded 3,606 kW.
- `bench protective-line-tests --mode simulate --seed 1` never restored `f799-b20`, a suspect between two hidden faults that no search retested. Two of 20 simulated `no-line-tests` storms left segments dead too, which
  the old estimator did in none of 10. The one that was traced had had three brief supplies.
- After a stop of most replicas' clocks, a time bound may still clear a zone beyond a silent or manual switch. No seed has shown it. [Recounts](bugs/recounts.md) has the mechanism.
- At `e2f1adbd`, the default seed 45000116 strands load: its close is unanswered during a long loss of the downlink, and its cabinet is replaced. [Recounts again](bugs/recounts-again.md) sorts fifteen earlier ones.
- A failover in a reclosing sequence can strand load.
- In seed 610000565 of `--ordinary --practices --with fuses,tags,reclosing` at `4c6a9934`, the controllers behind a blown fuse isolate nothing while there is no leader. [Stranded seeds](stranded-seeds.md) sorts further ones.
- `soak --ordinary --duration 10m --feeders 30 --replicas 5 --seed 42006` strands about 30 MW of the 150 MW that lose supply, mostly from its takeovers on. At `38e36748` it was 38 MW. [One cause](bugs/takeover-strands-every-outage.md) is fixed, and that seed was not run again. One run also kept two blocks over 10 s after an election on old disks.
- In one start at 25,000 feeders, with an unproved first election and a hung replica, four controllers stayed silent for up to 96 s, so the cluster did not become ready.
- At `2cc3aac0`, `hurricane-full` never restores 499 segments on 43 feeders, and shows 3 plans as applied late. **A void `grid-return` gave one stale position, exceeded an allowance, and left three breakers closed** ([measurements](full-size-runs.md)). None of that is traced.
- At `2cc3aac0`, `bench ice-days --mode simulate --seed 530001` restores five segments of `f1` and `f3` up to six hours late, which `ec8eac45` does not under its own audit. The wrong answers of that run, of seed 530002 and of each `hurricane` are not traced either.
- At `2cc3aac0`, the default seeds 85000043, 85000752, 85001718, 85001826 and 85004087 give a wrong answer. With `--ordinary --practices`, so do 90000038, 90000056, 90000394, 90000818, 90001014, 90001318, 90001365, 90001498 and 90001558. None is traced.
- On a machine that lost a quarter of its CPU time, one `blackout` at `2cc3aac0` made no close for 52 s after the kill of the leader ([the runs](cost-of-the-fixes.md#the-blackout)).
- [The check after the last fixes](check-after-the-last-fixes.md) and [their review](review-of-the-last-fixes.md) list further observations.
- With an order open and a stale open mark, a segment of the tutorial's utility once advised to restore a radio that had not failed, and two outages' starts moved by 7 s.
- Seed 88200032 with `--with small-thresholds` never restores a segment after two faults and an order. Its case fails at `8cbb2449` too.
- At `f7a68a1a`, the real [DNP3 storms](dnp3-adapter.md#a-third-sweep) of seeds 561, 563 and 564 each stranded load on one feeder, and passed when repeated. The same page lists the seeds of that sweep that are not traced.
- A DNP3 switch that jammed in mid-travel once gave an `applied` plan. In two restorations on real processes with such a jam, the plan stayed `running`.
- Near `2b9789f7`, the full `ice-days` of seed 1 files one incident of `f32`, at 14,305 s, as two. In its short form, a lateral incident once omitted the fuse that had blown, and seed 2 omits one repaired trunk fault from the report.
- Near `fec142fd`, with `--ordinary --practices --devices dnp3`, the report omits the first interruptions of two simultaneous faults in seed 83000632. Its shrunk case is too slow to keep.
- In dense storm 27 of the history's tests, the report's incidents differ from the plant's. The other 39 of the first 40 are exact.
- Testers saw each of these once, and nobody has tried to repeat them: a trip during an empty battery that the history calls an open to isolate, and alarms that omit customers for 3 to 6 s after an open at a lost source.
- One real run's history showed a dead trunk segment as supplied for 27 s, and another logged one loss of a source as two.
- When two sources return together, the one that reports first can take the utility's allowance for load of a low priority.
- At `7e559b80`, one recorded run on real processes left two reclosers blocked at its end, and four segments `close_refused` for over 60 s. It also omitted five dead segments from a list, each near a failure.
- A manual tie that was marked open, closed with no mark, and then marked and opened again left a healthy segment `faulted`, in one run.
- In one loss of 1,000 feeders on a loaded machine, a whole feeder became held. The plant may have sensed late.
- After a report of a found fault behind a recloser with no controller, one run listed the healthy segment upstream as `faulted`. It did not repeat on a small network.
- At `7a77a582`, with an order on a manual tie, a loss of the neighbour's source 30 ms after a trip leaves an upstream zone `unproved`. `d5d803f5` restores it.

At `ec8eac45`, `hurricane` seed 530006 leaves a segment with no sensor [`unproved` between cleared neighbours](storm-tail.md#a-second-look-at-the-missed-time-limits). Neither 12 replays near `a92f2576` nor 1,800 lockouts of a small feeder at each commit repeated it.

## From reading the code

None of these was reproduced, and none has a test.

- Fault location judges a late report by the indicator mark and the equipment of its time. Lateral incidents, the inference of a silent switch's trip and an outage's origin use that mark too,
  but take `latched_flags`, `fuse_saving` and protection from the present model. A good mark or a model change that `ec8eac45` logged has no time.
- A [lockout by hand](bugs/lockout-by-hand-is-not-held.md) in a dead time that no leader hears is not held if the recloser's record begins with a return of voltage within `reset_s`.
- The console's survey follows the log, so after a restore it can [lag a status](bugs/unlogged-status-vouches-for-supply.md). Its caches can [outlast a suspend](bugs/suspended-replica-serves-stale-repairs.md) by up to a second.
- The return of a collector resets the silence of its controllers, as an election [did](bugs/new-leader-forgets-silence.md).
- A segment with no path from its own source names a neighbour's allowance, and that neighbour's own load may take the raised room first.

## No wrong answer

These failures are stated limits, or errors of a check. The seeds need `--ordinary --practices`.

| seed | failure | cause |
| --- | --- | --- |
| 37001657 at `79fc47fe`, 50001083 at `3b0b9c26`, 42000270, 42000862 and 43450469 at `4c09f4e0` | A close overloads a feeder or a source. | The limit of an open mark that precedes its move, with load behind it that is dead or has no sensor. |
| 31031999 at `ec42ee67` | A line test meets a located fault. | The limit of a fuse that blows together with a trip above it. The breaker has no indicator, so one fault on the trunk beside that fuse gives the same readings. |
| 44000755 at `e2f1adbd` | A shown fault is cleared. | A second fault in an unmarked loop masks it. A line test finds it, and its segment stays `faulted`. |
| 740001680 at `4c912f05` | A failed test omits a segment that it reached. | A crew closes a tie while its uplink is down, and opens it once its battery is empty, so no report shows either move. |
| 613000332 at `4c1726a6`, with `--with reclosing,tags` | The same | A crew closes a tie while no replica hears the field. Its grant opens it, and its battery is empty before any report. |
| 612000079 at `4c1726a6`, with `--with fuses,crews,late-datagrams,batteries` | The same | An error of the check. It compares a shot that is assumed for a silent recloser with earlier shots, which are logged as tests of their own. |
| 5801077 at `4c1726a6` | A grant opens a `start` switch in a first dead time. | The known issue `voltage-returns-during-grant-open`: an unmarked loop, and no majority. |
| 82000204 and 82007498 at `4c1726a6`, and 83000247 with `--with reclosing,crews,indicator-kinds,fuses` | A shown fault on a lateral is cleared. | A crew pulls its fuse with no mark in a dead time, which gives the readings of a temporary fault. 82007498 is `early-open-mark-of-fuse-clears-fault`. No command reaches the fault. |
| 82004483 at `4c1726a6` | A line test meets a located fault. | The limit of a fuse that blows 40 ms before the trip of a breaker with no indicator. |
| 5801108 and 82002802 at `4c1726a6`, and 83000083 with the options of 83000247 | A need of a line test ends with no new event. | Probably a status with no event, which the check does not count. A returning controller's ends the examination of a mark, and the others exclude a test by time bounds. |
| 31030836 at `ec42ee67` | A hold ends with no release. | An early open mark held live segments, and their voltage ended the hold. Both commits waited for a majority until after the real open, whose outage was then not restored. |
| 31031079 at `ec42ee67` | The same | A found fault ends the hold of a second segment behind the same open fuse, as in seed 38300302 below. No close reaches it. |

- Three seeds fail the check of estimates with `--with fuses,no-controller,crews,mark-timing,undeclared-work,reclosing`. In 38300302, a found fault ends the hold of a second segment behind the same blown fuse, and the check
  exempts only the reported one. In 38300846, the only indicator that carried the current misses it, and the check expects a flag from the loop's other supply. 38300390 is the stated limit of a pulled fuse with a fault behind it.
- In 1,500 fuzzed seeds, six faults lost their cause `faulted` and stayed listed as dead. The four that were shrunk had a masked fault or a
  wrong indicator, in a zone that a late report divided, so the indications did not show them.
- `238b796` logged no silence, so an upgrade line-tests a fault zone again that only silent controllers had joined. The cause `mode` still hides `unproved`, so its
  advice asks for a patrol before a close by hand.

## Settled

| lead | outcome | test |
| --- | --- | --- |
| Healthy fuses further downstream were listed as `possible_trip`. | Gone with the possible trips. | `TestBlownFuseListsNoFuseOfALaterZone` |
| A late open mark above a `possible_trip` fuse made its healthy lateral `faulted`. | Gone with them; it is unproved. | `TestLateOpenMarkAboveACandidateLocatesNoFault` |
| A late passage was blamed on the only fuse that was not marked open. | Gone; both laterals are suspects. | `TestLatePassageSuspectsAFuseThatIsRecordedOpen` |
| With fuses in series, the next action of a faulted lateral had no command. | Gone; it names the inner fuse. | `TestFusesInSeriesAreInspectedFromTheInnerOne` |
| A closed mark just after an election extends no finding across a silent controller. | Harmless in 16 variants: the segment beyond inherits the loss. | `TestClosedMarkExtendsAFaultAcrossASilentController` |
| No alarm names a removed controller, and a moved id forgets it. | Fixed by [device ids](device-ids.md). | |
| A live segment with no sensor stays a suspect. | [Fixed](bugs/lateral-incidents-missed-or-kept.md). | `TestOpenMarkBehindASuppliedSuspectLeavesItLive` |
| An unrepaired fault left the list for up to 3 s, around failures of replicas and radios. | Explained. In 600 seeds with both kinds of failure, a located fault left the list six times. Four were in a leader's uncommitted entries, which its successor lacked until the reports arrived; the guarantees say that the list shows such state. In two, wrong or masked indications had cleared the segment, and a close really supplied it until the trip. | |
| After an early closed mark, the report ended a sensed outage 3 s early. | Not seen with the present estimator. In 80 variants, with marks 1 to 3 s early and a reclose of the trunk, no end was over 0.8 s early. Eight were 1 to 2.5 s late. | |
| With failovers, a repair report for three segments left two `faulted`. | Gone with the stored findings. A report that cannot be dated still names the segments that it leaves, which is a stated limit. None of 600 seeds with repairs, zone reports, and failures of replicas and radios stranded load behind a repaired segment. | |
| After `admin restore`, `repairs` and the alarms lacked a fault that a line test had located. | Explained. In 90 variants, a backup that held the test always kept the fault. With an older backup, it was lost only if the testing switch was silent or had lost its events. The guarantees now state that. The tester's own run was not kept. | `TestRestoreKeepsAFaultThatALineTestLocated` |
| Seeds 31002243, 31002915 and, with `--devices dnp3`, 31100594 at `38e36748` | Gone. Their shrunk cases pass under their own seeds and three others. | |
| A close overloaded an element in the seeds 42001961, 42003741, 42004358 and 46000986 at `e2f1adbd`. | Gone. Each shrinks to an open mark that precedes its move, whose load now counts. Each case failed with 10 of 10 seeds then, and with none at `19bd73b9`. | `TestLoadBehindAnUnprovedOpenMarkCounts` |
| In seed 41400472 at `7d5d3ccf`, a crew's close overtook the dead close of a retest. | Its shrunk case failed with 5 of 10 seeds then, and with none at `19bd73b9`. No fix is known, so the race may remain: no interlock stops a dead close. | |

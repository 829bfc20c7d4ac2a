# A flag long before a loss ended the adapter's history

Found by `fuzz --ordinary --practices --devices dnp3` (seeds 55000004, 55000057 and 79000033), and by a tester (a model) as a dip of the source soon after a fault.

**Cause.** A latched flag that does not rise again cannot show whether its current lasted until a later loss of voltage, so the adapter began a new history, within `clearing_ms` (5 s by default).
The zones beside it stayed `unproved` after every slow trip, and after any outage that followed a blown fuse or a recloser's trip. The passage was dropped too, which could leave the fuse unlisted.

**Fix.** The adapter reads the meter, which every map has.

- **Ended.** A poll that was sent `report_ms` after the reset shows both voltages, and a current that has dropped to at most the lowest recent load. That load is taken only from samples which a later poll has shown to raise no flag.
- **Lasted.** A poll within `sense_ms` of the loss shows at least the new, optional `on_above` of `current`. The loss then gets a passage, as with a flag that rises again.

**Why that is safe.** A current no higher than one that raised no flag is no fault current. So at that sample none flowed, and the flag was clear: a fault that began before the reset has ended, and any later one raises its own flag.
The loss is then judged as by an indicator that counts. A stuck meter shows no drop. A restart, a gap or a new flag withdraws the conclusion, and it depends on no report, leader or other switch.

Another switch on the path may have merged a second fault into its flag, and still take that flag and the loss for one trip. This switch's passage could then balance it. So one trip now needs at most `sense_ms`
between the device's own times, and "ended" needs more than one and a half times that, and its own `report_ms`. Any other device's is below half of `sense_ms`, so both cannot hold for one pair of changes.
"Lasted" needs the same age, so that no neighbour counts one passage where this switch counts two.
"Lasted" adds a passage only where fault current flowed within `sense_ms` of the loss, which is what a passage means. An `on_above` below a cold load would break that, so there is no default.

**Rejected.** A multiple of the earlier load in place of `on_above`: a tie carries nothing before its close, so its first load would count as a fault.
A current strictly below that load, which fails after a recloser's second shot (56000024). The lowest of all recent samples as the load: it is 0 for 5 s after each outage (55000076).

**Cost.** A trip that takes slightly more than `sense_ms`, with neither kind of evidence, now always ends the history. Before, that depended on the phase of the polls.
So does any loss between those two ages (`trip-near-sense-time-strands-load`), as in seed 56000006 and the storm of seed 543. Closing that gap would widen the limit of a fuse that blows with a trip.

**Tests.** `TestMeterShowsWhetherAFlaggedFaultHasEnded`, `TestSecondFaultAfterAnEndedOneIsNotTakenForEnded` and `TestMeterKeepsTheEvidenceOfAnEarlierFlag`.

## Three more needless ends of a history

| how it showed | fix | why no passage is missed | test |
| --- | --- | --- | --- |
| With late points, one side showed a whole shot before the other showed its start (55000208, 55000350). The first side's loss ended the passage for both. | Only a loss of the same side ends it. | A flag comes within `report_ms` of its loss, which waits that long, so a flag of that side's earlier supply is recorded with that loss. | `TestShotWhoseSidesLagKeepsTheHistory` |
| With late points, a tie closed onto a bolted fault. Its loss waited for a later flag, which waited for a return of voltage, until the lease ended (54000085, 56000133). | Such a flag does not wait. | The switch was open, so its flag belongs to that close. A later return and loss still end the history. | `TestCloseOntoACollapseWithLatePointsKeepsTheHistory` |
| A flag rose in local mode, and the next reset was tried only after 10 s (55000112). | The reset waits for the end of local mode. | | `TestFlagIsResetAsSoonAsLocalModeEnds` |

The tester's dip was not reproduced. In 114 simulated variants, with a loss of the source of 30 to 300 ms within 1.3 s of a fault, four strand a segment, before and after these fixes.
In each, a dip of 30 ms ends within `sense_ms` before the trip. The trip then counts for that loss too, which has no exit, so the first segment is `faulted`. That is left open (`dip-just-before-trip-faults-first-segment`, expected to fail).

## What a tester (a model) broke

| first version | what it caused | now | test |
| --- | --- | --- | --- |
| The margin for "ended" was twice the device's own `report_ms`. | With 300 ms at the entry and 20 at the exit, a tie closed onto a second fault. | The margin above | `TestMeterShowsWhetherAFlaggedFaultHasEnded` |
| "Lasted" had no margin. | A trip just under `sense_ms` gave two passages at one switch and one at the next, so healthy zones were `faulted`. | They are `unproved` again. Flags that rise again still have that band, as they had before. | The same |
| An open switch kept its history if its last passage had had a loss. | A breaker with a flag that was still latched reported its open before the loss, and a tie closed onto the fault. | Undone | `TestLossAfterAnOpenWithALatchedFlagEndsTheHistory` |

## The band near the sense time

Five of the 700 seeds of `fuzz --single-fault --devices dnp3` from 93000001 still strand load by this band. Three have trips of 250 to 320 ms with `sense_ms` 250.
Two have trips of 80 and 138 ms, and a `report_ms` near half of `sense_ms`: a loss is recorded up to twice `report_ms` after it happens, so the band begins that much earlier.

Three ways to close it were examined on paper, and none was built.

| option | why not |
| --- | --- |
| Count a metered current in the band as a second passage | Each switch measures the age by itself. At any threshold, one can count two passages where its neighbour counts one, which lists a healthy zone as `faulted`, as it did above. |
| Date the loss by its first poll | The event would precede readings that the controller has already sent as complete. |
| Record a passage only once the meter shows its end, as a native indicator does | It is the only one without a threshold. It needs `on_above` on every device of a feeder, and the wait for a recloser's trip rests on the early passage. That is a new design. |

# A flag long before a loss ended the adapter's history

Found by `fuzz --ordinary --practices --devices dnp3` (seeds 55000004, 55000057 and 79000033), and by a tester (a model) as a dip of the source soon after a fault.

**Cause.** A latched flag that does not rise again cannot show whether its current lasted until a later loss of voltage, so the adapter began a new history, within `clearing_ms` (5 s by default).
The zones beside it stayed `unproved` after every slow trip, and after any outage that followed a blown fuse or a recloser's trip. The passage was dropped too, which could leave the fuse unlisted.

**Fix.** The adapter reads the meter, which every map has.

- **Ended.** A poll that was sent `report_ms` after the reset shows both voltages, and less current than the lowest recent load. That load is taken only from samples which a later poll has shown to raise no flag.
- **Lasted.** A poll within `sense_ms` of the loss shows at least the new, optional `on_above` of `current`. The loss then gets a passage, as with a flag that rises again.

**Why that is safe.** A current below one that raised no flag is no fault current. So at that sample none flowed, and the flag was clear: a fault that began before the reset has ended, and any later one raises its own flag.
The loss is then judged as by an indicator that counts. A stuck meter shows no drop. A restart, a gap or a new flag withdraws the conclusion, and it depends on no report, leader or other switch.

Another switch on the path may have merged a second fault into its flag, and still take that flag and the loss for one trip. This switch's passage could then balance it. So one trip now needs at most `sense_ms`
between the device's own times, and "ended" needs more than that and twice `report_ms`. Both cannot hold for one pair of changes.
"Lasted" adds a passage only where fault current flowed within `sense_ms` of the loss, which is what a passage means. An `on_above` below a cold load would break that, so there is no default.

**Rejected.** A multiple of the earlier load in place of `on_above`: a tie carries nothing before its close, so its first load would count as a fault.
The lowest of all recent samples as the load: it is 0 for 5 s after each outage (55000076).

**Cost.** A trip that takes slightly more than `sense_ms`, with neither kind of evidence, now always ends the history. Before, that depended on the phase of the polls.

**Tests.** `TestMeterShowsWhetherAFlaggedFaultHasEnded`, `TestSecondFaultAfterAnEndedOneIsNotTakenForEnded` and `TestMeterKeepsTheEvidenceOfAnEarlierFlag`.

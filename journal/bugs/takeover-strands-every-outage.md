# After a takeover, no outage on an ordinary fleet was restored without a line test

- **Found by** `soak --ordinary`, which stranded load from its takeover on. A developer (a model) traced seed 614001.
- **Showed as** healthy segments that stayed `unproved` after the limit, the repair or the stop that had kept them dead had ended.
- **Cause.** A restore assumes that a line test has failed on each dead segment in a lost entry. [The refutation](lost-entries-leave-untestable-segments.md) needed the events of the whole outage,
  from every switch of a region that grew through each switch that was ever closed. But the log drops the first events of a reclosing sequence, and those of live neighbours.
  On 12 ordinary feeders with 8 faults and a takeover that lost nothing, the assumption ended for none of the dead trunk segments.
- **Fix.** A restore records in each dead segment the log time of the last committed entry. The records then need to cover only the time from there until the lost commands have expired.
  In both forms of the proof, the region grows only through switches that may have been closed in that time, and an earlier failed test does not count.
  In the same trial, the assumption now ends for all 34 trunk segments outside the faults' zones.
- **Safety.**
  - A lost entry follows every committed one, so its command can have tested a line only after that time. An earlier test is handled as if nothing were lost:
    its command is in the log, and a shot's test is in the record or is assumed.
  - The time is that of the stored commit index, and not of the log's last entry. A deposed leader's uncommitted entries can be later than its successor's lost ones.
  - A test reaches a segment only through switches that are closed then. Each one around the region must have a gap-free record from before that time until after the expiry.
    A gap, a new cabinet or a silent controller prevents the proof, and each switch with no controller counts as closed.
  - No time is recorded if the log holds an unverified switch, or the segment already has such an assumption, and a later conflict deletes it. Older data has none. The whole outage must then be covered, as before.
- **Failed attempt.** My first version read only the stored commit index, which the log that a running replica exports for a takeover lacks. The tests passed, and the soak's seed showed no such time.
- **Measured.** `soak --ordinary --feeders 30 --duration 4m --seed 614001` stranded 1,826 kW before, and none after. Seed 614002 stranded none after. Each ran once, on a loaded machine.
- **Cost.** One field in the record of each segment that is dead at a restore.
- **Not covered.** A segment beside a silent switch or an empty battery still needs a line test, or a repair report from after the lost commands have expired.
- **Tests.** `TestRecordsSinceTheBackupRefuteALostLineTest`, `TestLineTestThatFailedAfterTheBackupIsNotRefuted` and `TestOfflineBackupDatesALossFromItsLastCommittedEntry`.

# Automation closed a recloser that a crew had locked out by hand

Found by a tester (a model). A crew opened a recloser by hand in its dead time. No contacts moved, so no event had a cause, and automation closed it 8.7 s later.

**Cause.** A hold was taken only at a move with the cause `manual`. Nothing asked why a sequence had ended early: no recorded cause meant no hold.

**Fix.** `settleLockout` judges the end of each sequence by the switch's own record. A lockout with a shot left, unchanged voltages, and no block or command holds the switch and the dead segments behind it.
A lockout can be sensed before the loss of supply that caused it, so the switch stays in its sequence for another `sense_ms`. Each logged trip of a recloser now sets `in_sequence` until a status ends it, so a sequence that passed in a radio outage is judged too.
The first fix held only what closed switches joined to it. A second tester (a model) showed that the lockout lets the grants open first, so the hold now crosses their opens.
Having the simulated switch report the open was rejected, since a real device reports nothing either.

The same tester showed that compaction can leave a record that seems to begin with a recent reclose. A status that showed the dead time now proves the unused shot too (`TestLockoutByHandIsHeldIfTheRecordLacksTheLastClose`).
A third tester showed that this must cover a new cabinet whose record lacks the trip (`TestLockoutByHandIsHeldWithACabinetFromTheDeadTime`).
With the radio down over the dead time, that proof is missing. A record that begins with fault current, or with a cabinet's first reading, now dates no close.
One that begins with a return of voltage may be the close itself, and still explains the lockout. That is from reading: 15 timings of a source loss were all held. Ending it needs the time of the last close in the log.

**Limit.** A block that was being set explains the lockout. So does a record that lacks the start of the sequence, if this leader saw no status of the dead time.

**Cost.** A device with fewer shots than its `reclose_s` is held at every lockout.

**Test.** `TestLockoutByHandIsHeld`, `TestLockoutByHandHoldsWhatTheGrantsHaveCutOffSince` and `TestExplainedLockoutIsNotHeld` in `internal/supervisor/execute/observe`.

**An unconfirmed block.** In seed 611002435 of `--ordinary --practices`, a tag's block was logged just after the lockout, and counted as its cause. Now only a confirmed block or the status explains a lockout.
A lockout that a block did cause is held if it is first heard while that block is being ended. The case `lockout-by-hand-precedes-block` failed in 2 of 11 runs, and now in none.

**A brief voltage in the dead time.** In seed 81003609 of `--ordinary --practices --with crews,orders,live-line-tags` at `24ebe467`, a crew's close onto the fault gave the load side 80 ms of voltage. That explained a lockout by hand, and automation closed the breaker.
The voltages matter only when the shot is due. If the record ends before then, with the voltages that the trip had left, they now explain nothing.
A device that locks out at once on such a voltage needs a release. The failed seeds of 400 native and 120 DNP3 ones with crews and reclosing stayed the same. `TestBriefVoltageBeforeTheShotExplainsNoLockout` shows it.

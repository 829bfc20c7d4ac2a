# A fault passed as settled after a change of the model

**Cause.** A change of the model dropped the record of a segment's only controller, while the count had settled outage 1 and the log had not yet ended it.
The new record began at outage 0, so the next outage was numbered 1 again. The count skipped it, and a close energized the shown fault.

**Fix.** A new record starts no lower than the segment's settled outage.

**Result.** The case failed under 8 of 20 seeds, and under none after the fix. It appeared only once an earlier examination of passages had shifted the timing.

**The same with a record that starts dead.** A second reading by a model found that the first fix raised the number only after it had counted the new outage. If the next fault came
within about a second of the change, before the new record began, its outage still got the settled number: 20 of 40 seeds closed onto the fault. Without an earlier record of the switch, a dead side now
starts above the settled outage. Applying that to every record was tried first. It misnumbers an outage that another record still shows, and stranded load under 1 of 40 seeds.

**Cost.** An outage that lasts across the change can count as a new one. If its repair was reported before the new record began, the report must be repeated. That stranded 1 of 1,500 seeds
with `--with model-edits` (77101447), in which no replica heard the field for 55 s. Of 300 with `--ordinary --practices`, the same 8 failed before and after.

**Tests.** The regression cases `model-change-reuses-settled-outage-number` and `fault-at-model-change-passes-as-settled`.

# A fault passed as settled after a change of the model

**Cause.** A change of the model dropped the record of a segment's only controller, while the count had settled outage 1 and the log had not yet ended it.
The new record began at outage 0, so the next outage was numbered 1 again. The count skipped it, and a close energized the shown fault.

**Fix.** A new record starts no lower than the segment's settled outage.

**Result.** The case failed under 8 of 20 seeds, and under none after the fix. It appeared only once an earlier examination of passages had shifted the timing.

**Test.** The regression case `model-change-reuses-settled-outage-number`.

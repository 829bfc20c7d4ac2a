# The report counts a segment's avoided minutes once for each open fault

Found by a tester (a model) on real processes.

**Steps.** The feeder is `cba a1 sa2 a2 sa3 a3`. Fault a3, and 6 s later a2. Each fault interrupts a1 for about 1 s. Repair neither, and run `report -o report.csv`.

**Seen.** Both rows of a1 gain avoided minutes at once, so its 100 customers avoid 200 customer-minutes in each minute. They continue to do so after a third fault has left a1 itself dead.

**Likely cause.** `Report.buildRow` gives each row its own `BaselineEnd`, and does not cut the avoided time at the segment's next interruption.

**Open.** `TestAvoidedMinutesDoNotExceedThePeriod`.

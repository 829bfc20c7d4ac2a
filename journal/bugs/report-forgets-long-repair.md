# The report forgot a fault whose repair took over 10 minutes

Found by a tester (a model). The report showed no faulted segment and no avoided minutes.

**Cause.** The history dated a recorded outage by the upper bound of its length, which allows 0.2% for clock drift. After 500 s that exceeded the tolerance of 1 s, so a correct outage was replaced by one that began too early: by 7.2 s after an hour.
The replacement then overlapped a shot of its own reclosing sequence, and the report merged the two without the fault.

**Fix.** The date leaves out the allowance, and the tolerance includes it. A merge within one incident keeps the fault.

**Test.** `TestReportKeepsAFaultWhoseRepairTakesLong`, `TestOverlapWithAShotKeepsTheFault`.

# A found fault cleared another behind a failed recloser

Found by `fuzz --ordinary --practices`.

**Cause.** A found fault on the trunk explained the trip, which cleared the segments behind each protective switch with no controller. That rules out a failed fuse, and not a failed recloser.

**Fix.** The segments behind a recloser with no controller stay suspects, and need their own report.

**Tests.** `TestFoundFaultClearsNothingBehindAManualRecloser`, and the case `repair-clears-fault-behind-failed-recloser`. Five tests that used such a recloser as a fuse now use a fuse.

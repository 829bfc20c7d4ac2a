# A late open mark does not reinstate a fault that a line test found

Found by a tester (a model) on real processes. The remote switch s3 supplies a4, and the manual switch sm joins the lateral m1, with no sensor, to a4.

1. An operator opens s3. A fault begins in m1. The operator's close of s3 fails its line test, so a4 and m1 are `faulted`.
2. A crew opens sm and closes s3 by hand. The operator marks sm open some seconds later, and releases the hold.
3. m1 is listed as `no_path`, and no longer as `faulted`. No repair was reported.

If the mark precedes the close of s3, m1 stays `faulted`. The advice still asks for a patrol before sm closes, as it does after any open mark.

**Cause.** The test became void once m1 counted as live. Only a segment that was still logged as faulted got `assumed_supply_ms`, and the survey had cleared that condition while the supply had yet to outlast a trip.

**Fix.** The condition stays until the outage ends. When a failed test that no repair explains is removed, each of its members with no sensor gets `assumed_supply_ms` too, so one suspect among several is reinstated as well.

**Cost.** After a temporary fault has failed a test, an open mark within 24 hours lists such a member as faulted.

**Tests.** `TestLateOpenMarkReinstatesAFailedTest` and `TestLateOpenMarkReinstatesOneSuspectOfAWiderTest` in `internal/supervisor/execute`.

# A late open mark does not reinstate a fault that a line test found

Found by a tester (a model) on real processes. The remote switch s3 supplies a4, and the manual switch sm joins the lateral m1, with no sensor, to a4.

1. An operator opens s3. A fault begins in m1. The operator's close of s3 fails its line test, so a4 and m1 are `faulted`.
2. A crew opens sm and closes s3 by hand. The operator marks sm open some seconds later, and releases the hold.
3. m1 is listed as `no_path`, and no longer as `faulted`. No repair was reported.

If the mark precedes the close of s3, m1 stays `faulted`. The advice still asks for a patrol before sm closes, as it does after any open mark.

**Likely cause.** `removeVoidTests` deletes the test once m1 counts as live. `reinstateFaults` needs `assumed_supply_ms`, which `markLive` sets only if `HoldsKnownFault`, and that was apparently false here.

**Open.** `TestLateOpenMarkReinstatesAFailedTest` in `internal/supervisor/execute`.

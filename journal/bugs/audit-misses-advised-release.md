# The audit failed a correct run after an advised release

Found by a tester (a model). A crew opened a switch by hand, `follow_advice` released the hold, and automation closed the switch. The audit reported `forbidden_move`.

**Cause.** The test driver wrote a trace record only for a release that attests an open mark. Two checks of the estimate read only the scenario's `release_hold` events.

**Fix.** Each accepted release of `follow_advice` has an `attested` record, and every check reads one list of releases. The product is unchanged.

**Limit.** A release whose answer follows the end of the run has no record.

**Test.** `TestRegressions/advised-release-ends-hold`.

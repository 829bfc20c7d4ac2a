# The audit takes an operator's probe for an automatic move

An error of the audit. A reviewer (a model) found it with `fuzz --seed 77100214 --seeds 1 --ordinary --practices`, which reports `forbidden_move`.

1. A switching order covers the zone of `f2-cb`. That zone holds `f2-s2`, a recloser with no controller.
2. Two faults trip `f2-s2` and `f2-cb`. Nothing reports the first trip.
3. An operator requests a probe of `f2-b7`, beyond `f2-s2`. The leader tests the zone from `f2-cb`, and the test fails.

The move is allowed: the plan has the purpose `probe`, automatic probes are off, and an [order](../../docs/orders.md) stops no operator's command.

**Cause.** `isRequestedProbe` in `internal/check/audit/probe.go` joins the requested segment to the testing switch by the true positions. The leader uses the recorded ones.
With `f2-s2` open, the request matches nothing, so the line test is checked as an automatic move.

**Fix.** The match also crosses a switch that the leader may record as closed: one with no controller until its open mark, and another whose open had no report at the request. The first fix covered only trips, and seed 611001349 of `--ordinary --practices --with reclosing` then showed an open by hand 0.1 s after the request. The test must still carry `probe`, follow a recent request, and keep away from tags.

**Tests.** The case `probe-beyond-tripped-manual-recloser`, and `TestRequestedProbeCrossesOnlyAnUnknownOpen`, where a marked or a reported trip still fails.

# The auditor demanded the isolation of a fault that nothing had sensed

Found by `fenmark fuzz`. An operator's open cut a fault's supply 32 ms after its start, before protection could act. It tripped 9 s later, on its next supply, and was isolated at once.

**Cause.** The limit counted from the fault's start. Until that trip, every reading equals that of a run with no fault, so no supervisor can meet it.

**Fix.** For such a fault the limit counts from the supply that first trips. `isolate_s` is unchanged.

**Tests.** `TestPromise6Time` in `internal/check/audit` has a timely and a late trace. `TestRegressions/open-cuts-fault-before-trip` is in `internal/check/fuzz`.

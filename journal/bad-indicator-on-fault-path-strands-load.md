# A bad indicator on the path of a fault current strands the load around it (open)

Found by `fenmark fuzz`. A tie's indicator is marked bad, and a later fault's current passes through it. The fault is located further out, but three healthy segments (1,056 kW) stay off, since no switch has a line test.

**Cause, as far as traced.** A segment beside the marked tie is `unproved`, because its passages cannot be counted there. Which rule fails to clear it from the exit further out was not traced.

**Why it stays.** A fix would allow an untested close, and none was tried. The segments wait for repair reports.

**Test.** `TestRegressions/bad-indicator-on-fault-path-strands-load` in `internal/check/fuzz`, expected to fail.

# An open after a pickup worsened a normal overload at light load (open)

Found by the fuzzer. Capacitors put a feeder at 134% of its rating in the normal state at light load. After a pickup and its relief, it was 0.6% above that value.

**Cause.** Under the normal-state exception, a state's worst set of opens is compared with the normal state's worst, not with its value.

**Tried.** Comparing it with that value passes the case, but refuses the normal state itself.

**Test.** The case `relief-worsens-light-load-overload` in `internal/check/fuzz` is expected to fail.

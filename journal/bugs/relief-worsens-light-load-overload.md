# An open after a pickup worsened a normal overload at light load

Found by the fuzzer. Capacitors put a feeder at 134% of its rating in the normal state at light load. After a pickup and its relief, it was 0.6% above that value.

**Cause.** Under the normal-state exception, a state's worst set of opens was compared with the normal state's worst, not with its value.

**Fix.** A rated element that carries a pickup is held to that value under every set of opens. Doing so for all elements would refuse the normal state itself.

**Cost.** An element that reverse flow overloads in the normal state takes almost no pickups. Voltages keep the earlier comparison.

**Test.** The case `relief-worsens-light-load-overload` in `internal/check/fuzz`.

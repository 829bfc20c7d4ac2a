# New cabinets made healthy segments faulted

Found by a tester (a model). After `up` was killed, crews were sent to 3 to 11 healthy segments.

**Cause.** Records were replaced one at a time, and the rest showed current that entered and never left. A clear verdict was not kept.

**Fix.** The entry that drops events first logs a finding for each segment whose verdict rests on them, clear ones included.

**Cost.** As for [crash-restart-forgets-fault](crash-restart-forgets-fault.md).

**Test.** `TestNewCabinetsKeepEveryVerdict` in `supervisor/execute`.

# New cabinets erased part of a located fault

Found by a tester (a model). After `up` was killed, a segment behind a manual switch left `repairs`, and a line test met its fault.

**Cause.** Only the two segments beside a replaced cabinet kept their condition.

**Fix.** The entry that drops events first logs a finding for each segment whose verdict rests on them, clear ones included.

**Cost.** A `Finding` in the segment's record (format 3).

**Test.** `TestNewCabinetsKeepEveryVerdict` in `supervisor/execute`. `fuzz` draws `new-cabinets`.

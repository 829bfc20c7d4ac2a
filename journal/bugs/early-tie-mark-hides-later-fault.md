# An early closed mark of a tie hides a later fault

Found by a tester (a model), with random marks that checked each fault's verdict. A manual tie was marked closed before its close, and a fault then tripped the breaker.
The unsensed segments of the fault's zone stayed logged as live and were not listed. They became clear once the breaker's segment had supply again.

**Cause.** `receivesSupply` passed the backup's supply through the marked tie unless a finding had been logged. A segment that is never logged as dead gets none.

**Fix.** A closed mark supplies no unsensed segment in which an observed trip's indications place a fault, or may yet.

**Cost.** Such a segment needs a repair report even if the tie is closed by then.

**Test.** `TestEarlyTieMarkHidesNoLaterFault` in `internal/supervisor/execute`.

# The outages omit the suspect of a possible trip after a mark

Found by a tester (a model). Once an open mark cut a suspect off, its row said `no_path` and named no fault. After a closed mark of its tie, it had no row.

**Cause.** The list followed the present positions from the fuse, and covered only segments that count as live.

**Fix.** It reads the logged zone too. An unsensed suspect that counts as live stays `possible_trip`, and the row of a dead one says that it may hold a fault.

With two fuses in series, the advice still passes the close of the first. That is safe: the second is open if the fault lies behind it.

**Tests.** `TestTripSuspectStaysListedBehindATieMark` and `TestDeadTripSuspectNamesItsPossibleFault` in `internal/supervisor/execute`.

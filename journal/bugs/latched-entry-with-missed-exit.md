# One latched flag and a missed exit cleared a fault

Found by `fuzz --seed 79000104 --seeds 1 --devices dnp3`, as a wrong estimate. Without the seed's early repair, the breaker closed onto the fault.

1. Two faults begin together: one in the first zone of `f2-cb`, and one beyond the recloser `f2-s2`. Both switches trip.
2. The latched flag of `f2-cb` shows one entry for both. The indicator of `f2-s1`, between them, misses the current.
3. The first zone is cleared and supplied.

**Cause.** `isBalancedByWitnesses` counts a reported trip further out as an exit, whatever the flags between say, so the one entry was balanced.
The rule that doubts a latched supplier beside a second trip followed only flagged switches. It stopped at `f2-s1`, and never saw that trip.

**Fix.** `hasReportedTripBeyond` in `judge/latched.go` follows the shared outage and reads no flag. A reported trip there leaves the zone `unproved`.

**Attempts.** A condition on `Terminal.IsLatched` in the evidence changed nothing, since the leader never sets that field. Extending the existing walk passed the case.
It was dropped because, in a loop, an unflagged path could reach a segment first and hide a possible trip on the flagged one.

**Cost.** One more walk for a flagged, latched zone that is otherwise clear. Of 150 seeds from 79000001 with `--devices dnp3`, 19 fail before and after: 79000104 now passes, and 79000111 now strands a zone as `unproved`.
Its shrunk case, two faults 1.9 s apart, strands that zone without the fix too. With `--ordinary --practices` as well, the same 31 of 150 fail before and after.

**Test.** The case `latched-entry-with-missed-exit`.

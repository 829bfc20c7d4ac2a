# Current that left through a silent tie proved a trip of a silent recloser

Found by `fuzz`, in seed 52000477 of `--ordinary --practices`. That seed no longer fails, so the test was written from its description. A crew closes a silent tie onto a fault, which a recloser of the other feeder clears.
The silent recloser on the way was logged as tripped, and the live segments behind it as dead.

**Cause.** `hasOnlyTrip` took every open tie as unmoved, even one that had not reported.

**Fix.** If an open switch has not reported that moment, each controller in contact beyond it must have done so, with no fault current or trip, unless its far side is dead.
Without that last clause, a trip of the other breaker 0.2 s later ended the proof, and the case `silent-recloser-trips-on-backup` stranded load.
Dropping the proof beside every silent tie was rejected: a recloser and the tie behind it often fall silent together, and that outage has no other sign.

**Limit.** If all the controllers beyond the tie are silent too, the readings are those of a trip.

**Cost.** The proof can wait for one heartbeat of the other feeder.

**Test.** `TestCurrentThroughASilentTieProvesNoTripOfASilentRecloser`.

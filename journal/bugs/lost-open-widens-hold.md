# A hold crossed a tie that was only in doubt

- **Found by** `fenmark fuzz`.
- **Symptom.** After an unproved election, an operator's open on one feeder held the outage of a trip on its neighbour.
- **Cause.** A lost entry may have closed the tie between them, and a possible supply path was taken as proof.
- **Fix.** A path through a switch in doubt leaves the outage `unproved` until that switch reports.
- **Cost.** None.
- **Test.** The regression case of the same name.

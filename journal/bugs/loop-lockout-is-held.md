# A fault in a recorded loop held both feeders, as if a person had opened them

Found by a model, in a variant of the shrunk seed 82003697 of `--ordinary --practices`. Both breakers of a loop lock out under its reclose blocks, and the report of the second is late. Every segment of both feeders was held.

**Cause.** The first trip ended the loop, and so both blocks. The second lockout was then first heard together with its unblock. [Only a confirmed block](lockout-by-hand-is-not-held.md) explains a lockout, so it counted as one by hand.

**Fix.** The block of a loop's closed switch ends only after a status that follows the opening of the loop by the longest trip time.
Letting a pending unblock explain the lockout was rejected, since it could lose a true hold.

**Cost.** Those blocks end later by that time and one round trip.

**Test.** `TestLockoutUnderTheBlockOfALoopIsNotHeld`.

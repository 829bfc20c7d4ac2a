# The version of an answer fell after two unproved recoveries

Found by `fenmark fuzz` (seed 81989143).

**Cause.** A version is the term plus the index. An unproved recovery skips a random number of terms. If a second one lost the first, it could draw a lower term.

**Fix.** After a skip, no replica answers a query until the first entry of the new term is secured. Every later recovery then hears of that term.

**Cost.** One radio round trip before the first answer, if a replica is down.

**Test.** The seed.

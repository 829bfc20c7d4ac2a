# A line test met a located fault, or repeated a failed test

Found by `fenmark fuzz`. It took heavy field loss, or a repair beside the fault.

**Cause.** Two seconds of silence ruled out a working link. A neighbour's report ended a zone. A report that could not be ordered against a test counted as later.

**Fix.** A status that ends a long silence shows that its collector is lossy, and for 10 s none of its links is ruled out. A report clears a test only if it provably follows it.
A link that loses everything while its collector shows no such sign cannot be told from a broken one. That breaks no promise: its switch is not operable, so the fault is not located.
Ruling out a link never frees a zone that current entered and did not leave, so one fault is not tested, whichever switches of its feeder are silent
(`TestNoLineTestMeetsASingleFaultBesideSilentSwitches`). A second fault of the same trip, behind the silent switch, can be tested. The reports then equal those of the first fault alone, for which promise 6 requires the close.

**Cost.** A line test beside a silent switch waits up to 10 s after another controller returns. A report that races a test must be repeated.

**Test.** The regression cases `seed-7104239`, `seed-81501795`, `seed-82308291` and `seed-930083869`.

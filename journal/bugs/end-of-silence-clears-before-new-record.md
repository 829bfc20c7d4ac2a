# The end of a silence cleared a segment before its new cabinet was logged

Found by `TestRegressions/new-cabinet-ends-silence-and-restriction`, once other fixes had shifted its draws onto seeds 4 and 5. `ec8eac45` fails it under seed 32.

**Cause.** A controller that returned with a new cabinet counted as in contact at once, so the old record cleared an unproved segment with no new entry in the log.

**Fix.** That lowering waits until the new cabinet's record has begun. Of 120 runs, 3 had a wrong estimate before, and none after. The same 3 strand `f2-b8`, as at least two do at `ec8eac45`.

**Cost.** About one round trip, in that case only.

**Test.** That case, under six seeds.

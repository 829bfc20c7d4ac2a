# The removal of a void test removed another

Found by `bench protective-line-tests --mode simulate --seed 1`, in which one switch repeated three failed line tests.

**Cause.** An estimate had begun to keep each segment's list of failed sets. One estimate serves a whole section, and its first segment removed a void test from the draft.
The next paired the draft's shorter list with the kept one by index, and so removed tests that still had suspects. The first guess, a new rule that stops a test at a live segment, was wrong.

**Fix.** The two are matched by id. The same run then has no violation. No regression case of the fuzzer had failed.

**Test.** `TestRemovalOfAVoidTestKeepsTheOtherTestsOfItsSegments`.

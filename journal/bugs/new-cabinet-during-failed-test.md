# A new cabinet kept a failed line test from being divided

Found by `fenmark fuzz` (seeds 200091157, 200031260 and 200114400). A test failed while a switch among its segments got a new cabinet. The healthy segment before that switch stayed dead.

**Cause.** Neither cabinet's record covered the test, so the switch might have been open. A test of the first segment alone might then have been a repeat.

**Fix.** If the old record ends closed, the log keeps the time from which it was. The switch counts as closed in the test if the new cabinet shows it closed afterwards, with no move.

**Why it is safe.** The rule needs that no close was pending, and that no log entry may be lost. Only an open and a close by hand between the two records could then mislead it, and promise 1 exempts an unreported move.
Even then the result is a second line test, which energizes nothing: every suspect still needs one.

**Cost.** One field in a switch's record.

**Test.** The case `new-cabinet-during-failed-test` in `internal/check/fuzz`.

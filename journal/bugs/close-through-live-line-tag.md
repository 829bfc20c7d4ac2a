# An automatic close drew its supply through a tagged segment

Found by a tester (a model). A tie with no line test closed onto a hidden fault, and the current crossed a live segment under a confirmed tag.

**Cause.** A tag forbade only the closes that energize its segment.

**Fix.** Admission refuses a close with a tagged segment on its supply path, the source's included. The planner leaves such switches out, and opens
none under load below a tag, since it could not close it again. A tag is confirmed once no close that draws through it can still move. Load that waits has the cause `tagged`, and the tag's release wakes it.

**Choices.** An operator's own close stays possible, with a warning, since the operator can agree it with the crew. A probe and a return to normal are refused.
The confirmation waits for a close's expiry, and not for its result, since a silent controller would otherwise block every tag above it.

**Tests.** `supplytags_test.go` in `internal/supervisor/execute`.

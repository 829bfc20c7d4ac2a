# A transfer dropped the load behind a replaced fuse, and did not restore it

Found by `fenmark fuzz`, as `time_limit` and `stranded`. A crew closed a fuse and marked it. A transfer or a return to normal then opened a switch upstream, and refused its own close, which had no line test. No failure was needed.

**Cause.** A commanded open clears the segment behind a fuse only if that fuse cannot have blown at the same moment. The rule failed in two ways:

- Any closed mark in the section counted as a possible loop, whose second supply might have fed a fault.
- Any passage at the nearest indicator counted, even that of the fault which had blown the fuse 38 s earlier.

**Fix.** A possible loop is no obstacle if the reported open was the only end of the outage, and every controller in it has reported the loss with no sign of a fault. A passage counts unless the segment provably had supply after it.

**Why it is safe.** With one end there was no second supply, so the current of a fault would have passed the nearest indicator. A fault that blows the fuse ends the segment's supply, so a passage that the supply outlasted was another's. A segment with no sensor gets no such proof.

**Tests.** `transfer-after-closed-fuse-mark` and `transfer-after-replaced-fuse` in `TestRegressions` of `internal/check/fuzz`.

# An upstream fault lists the segment beyond an early open mark as faulted

Open. A developer, which is a model, found it while writing a test. `4c1726a6` shows it too.

**How it shows.** The manual switch `a34` is marked open and stays closed. A minute later a fault on `a1` trips the breaker. `a4` is listed as faulted with the verdict `doubtful`, and `a2` and `a3` as `no_path`, although no current passed `a12`. With no mark, a tie restores all three.

**Cause.** Not traced, and no fix was attempted. Probably the recorded positions join `a4` to no trip, so its loss with a sag points at `a4` itself.

**Test.** `TestUpstreamFaultLeavesTheSegmentBeyondAnEarlyOpenMarkUnsuspected`, which is expected to fail.

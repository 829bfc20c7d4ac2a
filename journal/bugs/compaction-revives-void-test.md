# Compaction revives an unanswered test that had no supply

Found by `fuzz`, with seed 400008982. A recloser falls silent with a close unanswered. Its supply side was dead for as long as the command could run, so it tested nothing. 40 s later, with no new report, the segment behind it needs a line test.

**Cause.** Only the events of the supply side showed that outage, and compaction dropped them. The carried record of a test keeps its exonerated segments, but a test with no supply was void without exonerating any.

**Fix.** Such a test exonerates all of its segments, so the entry that drops the events logs them as passed.

**Test.** The regression case of this name.

**Cost.** None is known.

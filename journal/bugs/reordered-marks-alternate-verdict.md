# A verdict alternates after two marks arrive in the wrong order

Found by `fuzz`, with seed 310019252. A failover delays a fuse's open mark until after its closed mark. The crew then closes the fuse onto a fault, and it blows.
The faulted segment alternates between `faulted` and `doubtful` with no new report. A `doubtful` segment may get a line test.

**Cause.** The open mark preceded the trip by 0.2 s, which the clock bounds of some statuses proved and others did not.
If the fuse was open, current left the segment behind it with no entry. `isContradicted` took that for a wrong indicator.

**Fix.** An exit with no entry is no contradiction if no recorded position explains the supply, and a switch with no controller there counts as open. The current may have entered through it.

**Cost.** A fault that a wrong indicator locates behind such a switch needs a repair report, not a line test.

**Test.** The regression case of this name in `internal/check/fuzz`.

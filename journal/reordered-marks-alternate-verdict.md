# A verdict alternates after two marks arrive in the wrong order (open)

Found by `fuzz`, with seed 310019252. A failover delays a fuse's open mark until after its closed mark. The crew then closes the fuse onto a fault, and it blows.
The faulted segment alternates between `faulted` and `doubtful` with no new report. A `doubtful` segment may get a line test.

**Open.** The cause is not traced, and no fix was tried. The regression case of this name is expected to fail.

# A fuse beyond a switch with no indicator was found blown up to 10 s late

Found by `fuzz`, in the seeds 5801419 and 82000093 of `--ordinary --practices`. A crew closes a fuse onto a fault with no mark, and it blows.
Its segments were doubtful, and so open to a line test, until they became `faulted` 6 to 8 s later with no new report.

**Cause.** A passage is examined at once if a fuse lies in one of the zones of its switch. That search ended at each controller, although the current may pass one with no indicator unflagged.

**Fix.** The search continues beyond such a switch.

**Cost.** More passages are examined at once, which polls the controllers of their zones.

**Test.** The cases `fuse-beyond-unindicated-switch-examined-late` and `recloser-beyond-unindicated-switch-examined-late`.

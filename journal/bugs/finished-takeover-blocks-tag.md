# After `finish-takeover`, a silent closed switch still blocked every tag behind it

Found by a tester (a model) on real processes. The tag stayed unconfirmed, and no alarm named the cause.

**Cause.** A takeover puts closed switches in doubt too. Only its own report ended that, since no inference concerns a switch that is logged as closed.

**Fix.** Once the earlier cluster's commands have expired, a silent switch that is logged as closed between two live segments is verified. Beside a dead segment it stays in doubt, since it may have failed a line test.
That made a second lead reachable: `RecloseBlock.Confirmed` survived a restore, although a lost command may have ended the block. A restore now clears it.

**Cost.** After a restore, a live-line tag waits for a new command to each of its reclosers.

**Test.** `TestFinishedTakeoverConfirmsATagBehindASilentClosedSwitch` and `TestRestoreTrustsNoBlockOfASilentRecloser` in `internal/supervisor/execute`.

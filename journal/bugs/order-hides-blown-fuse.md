# A blown fuse on a section that an order had moved was never listed

Found by a tester (a model), on real processes. A healthy lateral was listed instead.

**Cause.** The search for candidates crossed an order's tie only if no nearer fuse existed.

**Fix.** It crosses every switch under an order.

**Cost.** More candidates during an order.

**Test.** `TestFuseOnASectionThatAnOrderHasMovedIsACandidate` in `internal/supervisor/execute/request`.

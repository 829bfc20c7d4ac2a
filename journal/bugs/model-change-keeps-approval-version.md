# An approval was accepted after a model change had raised the plan's load

Found by a tester (a model). A model change raised a dead segment's customers from 75 to 999, and an approval of the plan's earlier version was accepted.

**Cause.** A plan's version followed the list of segments that it restores, and not their load.

**Fix.** A change of such a segment's customers gives an unfinished plan a new version. A change of its `kw` was already refused.

**Cost.** The operator reviews the plan again.

**Test.** `TestModelChangeOfARestoredLoadRefusesAnEarlierApproval` in `internal/supervisor/execute`.

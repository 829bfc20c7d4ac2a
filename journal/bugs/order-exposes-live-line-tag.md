# A reclose energized a live-line tag on a section that an order had moved

Found by a tester (a model), on real processes. The tag was confirmed with only the former supply blocked, and the new
supply reclosed onto it.

**Cause.** A tag's reach followed the recorded positions, and an order changes those only at its end.

**Fix.** `State.GetPositions` gives the possible positions, and a tag's reach reads it. `Walker.ListPossibleSupplyPaths`
gives the reclosers of every path. The blocks follow the opening, the marks and the end of an order, and include its
switches that have a controller, since a crew may close one by hand. The same reach keeps a tag unconfirmed that an
order may join to a lost source.

**Cost.** A tag beside an order blocks reclosing on both feeders. With several paths, reclosers on side branches are no
longer blocked.

**Test.** `TestTagBlocksTheReclosersOfEachSupplyThatAnOrderAllows` in `internal/supervisor/execute/request`.

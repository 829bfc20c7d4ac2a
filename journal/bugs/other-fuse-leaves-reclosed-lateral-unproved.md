# Other fuse leaves reclosed lateral unproved

Found by a tester (a model) on real processes. If another fuse blows while a lateral is open for planned work, the healthy lateral stays unproved after its close, and strands its neighbour at the next fault (a regression, probably of af7688f).

**Fix.** An ordinary lateral no longer has a verdict of its own, since a blown fuse is a lateral incident.
`TestOtherFuseLeavesAReclosedLateralClear` failed before that change, and passes with it.

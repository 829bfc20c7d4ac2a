# Other fuse leaves reclosed lateral unproved (open)

Found by a tester (a model) on real processes. If another fuse blows while a lateral is open for planned work, the healthy lateral stays unproved after its close, and strands its neighbour at the next fault (a regression, probably of af7688f).

**Open.** No fix was tried. It has no test yet.

# The diagram overprinted tags, and showed no order

Found by a tester (a model) in a browser, on `fenmark up` with 24 ordinary feeders. "MANUAL, CLOSED" covered the tag of the next segment.

**Cause.** A switch's note was one line of any length. The detail of a feeder had no order.

**Fix.** Notes wrap at 9 characters. A segment shows the number of its order, and the switch of a step has a frame.

**Cost.** Rows are 12 px taller.

**Test.** `TestDiagramShowsAnOrderAndOverprintsNoLabel` in `console`.

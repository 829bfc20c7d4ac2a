# An earlier stop of closing hid a lost grid

**Found by** a tester (a model), by reading. If closing was stopped already, a loss of the grid left the reason unchanged. The operator who ended that stop acknowledged the loss unseen.

**Fix.** The loss is appended to the reason, which the status and the alarm show.

**Cost.** None seen.

**Test.** `TestLostGridIsNamedInAnEarlierStopOfClosing`.

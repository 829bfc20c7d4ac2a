# After lost entries, an open switch counted as closed until its events arrived

Found by `fuzz`, with seed 400151625. An election on an old disk lost the entries of a commanded open.
For 58 ms, the estimate excluded that the switch was open. All closing had already stopped.

**Cause.** The doubt about a lost command ended when the controller's witness had been checked, although its events were not yet logged.

**Fix.** Until the log is proved complete, that doubt lasts while the switch has events that are not logged.

**Test.** `TestRegressions/lost-open-awaits-events`: the shrunk case, with the `resume_closing` events of the seed.

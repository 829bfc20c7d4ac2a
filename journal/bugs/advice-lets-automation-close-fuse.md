# The advice offered to let automation close a fuse

Found by a tester (a model) in a browser, on `fenmark up` with 24 ordinary feeders. A test then showed that a dead trunk beside an open fuse was also listed as held, with "Wait a few seconds".

**Cause.** Neither text asked whether the held switch has a controller.

**Fix.** Both do.

**Cost.** None.

**Test.** `TestOpenFuseIsNeitherLeftToAutomationNorBlamedForItsTrunk` in `console`.

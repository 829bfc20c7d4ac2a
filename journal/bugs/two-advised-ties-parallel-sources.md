# Two closes by hand onto one segment passed the check at the same time

Found by a tester (a model). Together they would have paralleled two sources.

**Cause.** Closes by hand were checked against each other only within one source.

**Fix.** Of the manual ties that could supply the same dead segments, only the first that passes is advised.

**Test.** `TestOneOfTwoManualTiesToASegmentPasses`.

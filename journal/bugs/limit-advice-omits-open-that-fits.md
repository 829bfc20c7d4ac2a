# A manual tie that could carry part of an outage was advised against for all of it

Found by a tester (a model). Two storms ended with customers out behind such a tie.

**Cause.** Advice sought opens only for faults, tags and holds.

**Fix.** It also seeks an open that lets the close pass, at a cost of one admission check for each switch of the outage.

**Test.** `TestAdviceNamesTheOpenThatLetsAManualTieFit`.

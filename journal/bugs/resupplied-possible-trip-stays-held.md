# A resupplied possible trip stayed held

Found by a tester (a model). A lateral behind a possible trip kept a hidden hold after an operator resupplied it, so a later fault left healthy customers dead.

**Fix.** [Lateral incidents](../lateral-incidents.md) replaced possible trips.

**Test.** `TestCandidateThatAnOperatorResuppliesKeepsNoHold`, which fails on the third release.

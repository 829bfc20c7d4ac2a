# A change that had reached one replica outranked a majority's revocation

Found by a tester (a model) on real processes. A change from a second cluster directory failed at one replica. The others took a revocation with no leader, the first replica won the next election, and `admin sync --discard-staged` revived the token.

**Cause.** A leader logged its manifest whoever else held it, and [a logged manifest outranks a majority](sync-supersedes-logged-revocation.md).

**Fix.** Each replica keeps its peers' manifests. A leader logs its own only once a majority holds it.

**Cost.** None.

**Test.** `TestManifestOfAMinorityIsNotLoggedAndItsLeaderHandsOver` in `internal/replica`.

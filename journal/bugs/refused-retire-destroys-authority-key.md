# A refused `authority retire` overwrote the only trusted key

Found by a tester (a model) on real processes, after a copy of the cluster directory had replaced the next authority.

**Cause.** The command renamed the next authority's file over the present one, and only then compared it with the manifest.

**Fix.** It compares first. A next authority that the manifest does not list counts as lost, so `authority add` replaces it.

**Test.** `TestReplacedNextAuthorityIsNotPromoted` in `internal/cluster`.

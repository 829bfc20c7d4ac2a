# A safe copy could not finish a rotation of the authority

Found by a tester (a model). If the cluster directory was lost after `authority add`, both of its keys stayed trusted for good.

**Cause.** `authority add` did nothing while the manifest trusted two authorities.

**Fix.** It replaces a next authority whose key it lacks, unless that one already signs the manifest.

**Test.** `TestCopyWithoutTheNextAuthorityReplacesIt`.

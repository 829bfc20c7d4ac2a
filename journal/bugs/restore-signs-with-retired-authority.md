# A restore signed the manifest with a retired authority

Found by a tester (a model) on real processes. A copy of the cluster directory from the middle of a rotation got a replica's later manifest. The restore succeeded, and no replica could start.

**Cause.** Nothing checked that the manifest trusts its signer.

**Fix.** A directory signs nothing with a retired authority. If its next authority is the one in force, it promotes that one.

**Test.** `TestCopySignsWithNoRetiredAuthority` in `internal/cluster`.

# After a restore, a silent tie counted as open

Found by a tester (a model) on real processes. The tie had closed after the backup, so a close admitted against it could have joined two sources.

**Cause.** The first election after a restore counted as proved, although the loss of entries is certain.

**Fix.** A restore is an unproved election: every open switch may be closed until its controller answers.

**Cost.** A silent tie blocks the closes that depend on it.

**Test.** `TestRestoreLeavesASilentTieInDoubt`.

# `rotate-certificate --offline` told the running majority nothing

Found by a tester (a model) on real processes. The old certificate stayed valid. After a change from a copy of the cluster directory, it did so for good, and the repaired replica never joined.

**Cause.** The command only staged its manifest, even if a majority had just answered.

**Fix.** It then delivers the manifest like any revocation. With no majority, or while that replica still runs, it says that the old certificate stays valid.

**Test.** `TestExpiredCertificatesStopNoCommitAndAreRenewed` in `deploy`.

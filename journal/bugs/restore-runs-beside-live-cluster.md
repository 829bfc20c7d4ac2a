# After a certificate renewal, the safe copy took running replicas for stopped ones

Found by a tester (a model). `admin restore` wrote a second cluster, and no credential could be changed from the copy.

**Cause.** The copy refused every certificate that its manifest did not list, and the restore took any error as a stopped replica.

**Fix.** The restore's guard needs only a TLS handshake. A certificate names the manifest version at its issue, and a directory accepts one that it
cannot have revoked. A command connects again after it has read the manifest in force, so it sends that manifest to no revoked replica.

**Tests.** `TestOlderCopyReachesReplicasWithNewerCertificates` in `deploy`.

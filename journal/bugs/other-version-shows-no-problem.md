# A replica of another version showed no problem

**Cause.** The handshake had one name in every release, and messages of another version were dropped and counted.

**Fix.** The handshake's protocol name carries the version of the messages, so the dialer learns of a mismatch. Its
status states that of both replicas, and `fenmark status` prints it in the row of the older one too.

**Tests.** `TestPeerOfAnotherVersionIsReportedUntilItsUpgrade`, `TestStatusShowsWhatPeersStateOfAReplicaOfAnotherVersion`.

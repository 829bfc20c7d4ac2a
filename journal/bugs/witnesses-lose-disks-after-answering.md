# Three intact replicas never elected a leader

Found by `fenmark fuzz`. Every replica restarted, two joined on the answers of the witnesses, and those controllers restarted with empty disks. Every later query was refused, even with the third replica back.

**Cause.** A replica kept each witness's latest answer, so the empty ones replaced those on which it had joined. [Only one empty witness counts](empty-witnesses-count-toward-recovery.md),
so it could vote for nobody, and a replica that has joined no longer seeks a proof from its peers.

**Fix.** An empty answer does not replace an earlier one since the replica's start. The quorum is then what it would be if the controller had fallen silent.

**Cost.** None.

**Test.** The regression case `witnesses-lose-disks-after-answering`.

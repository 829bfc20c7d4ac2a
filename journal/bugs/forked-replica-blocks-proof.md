# A forked replica that kept reporting ruled out another's recovery

Found by a review (a model). In a group of five, an empty replica heard three trusted peers and one with a forked log, and never joined.

**Cause.** Any fork among the reports ruled out a proof, and a report expired only once its sender had stopped.

**Fix.** If the trusted reports of one history are a proof by themselves, the others are discarded. Every rule already allows for a report that never came.

**Cost.** None.

**Test.** `TestReportOfARunningForkedPeerBlocksNoRecovery` in `internal/replication`.

# A controller of the previous release rejected every grant beside a revoked one

**Found by** a tester (a model), on real processes, with upgraded replicas. A tag on that switch was never confirmed. No release had this bug.

**Cause.** Such a peer key was wrapped under the holder's oldest generation, with a suffix that the previous release cannot parse.

**Fix.** The suffix is used only if the holder's newest status shows that it lacks the peer key's generation.

**Cost.** None.

**Test.** `TestPeerKeyHasEarlierFormatIfHolderHasItsGeneration`.

# The majority that had lost the witnesses to a copied replica answered as if it were current

**Found by** a tester (a model), on real processes. The old leader and a copy of a follower listed no tag, 15 s after the other majority had confirmed one.

**Cause.** A leader left a witness of a later term to the peer that would depose it. The copy never does, so its reads stayed proved until its log passed the witnessed index.

**Fix.** A replica answers no query while a write quorum of the witnesses shows a later term than its own, and a leader then has the problem `superseded`. One false witness changes nothing.

**Rejected, on paper.** Taking that term would have the two majorities depose each other without end.

**Not covered.** Its answers are stale until it hears those witnesses, as after a heartbeat or with the radio down. Until then it has the inputs of a cluster with no copy.

**Cost.** Nine look-ups in each turn.

**Test.** `TestMajorityThatHasLostTheWitnessesAnswersNoQuery` in `internal/replica`.

# `attach` panicked once an added replica led, and joined a live cluster through its voter

Found by a tester (a model) on real processes. The first ended the simulated field. The second let it speak with the keys of a real one.

**Cause.** `attach` indexed the replicas of its first profile by the leader that they named. Its guard asked only the first replica that answered, and the voter hears no controller.

**Fix.** It reads the profile again for an unknown index, and polls a new leader too. It no longer waits for removed replicas. The guard takes the highest count of all replicas but the voter.

**Cost.** If every replica that ran at its start is removed, `attach` must be restarted.

**Test.** `TestAttachFollowsAGroupThatMoves` and `TestAttachRefusesAFieldThatTheVoterDoesNotHear` in `deploy`.

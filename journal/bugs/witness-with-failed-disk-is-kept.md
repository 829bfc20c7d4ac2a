# A witness that answered but could not save was never replaced

Noted by a tester (a model) from the code, and reproduced in virtual time. With five such witnesses, no write was acknowledged once a replica failed.

**Cause.** Only silence replaced a witness, and the leader asked for a save only while a replica lagged.

**Fix.** At each review but a term's first, so once a minute, the leader asks every witness to save its position. One that has not done so after 10 minutes is replaced.
It is not chosen again in that term until it has saved.

**Cost.** Up to nine polls a minute while the log grows.

**Test.** `TestWitnessesWithFailedDisksAreReplacedBeforeAReplicaFails` in `internal/replica`.

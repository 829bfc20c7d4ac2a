# `replace-replica` succeeded while an old disk could undo its revocation

Seen by a tester (a model), and reproduced with five replicas, two of them stopped, and no witness.

**Cause.** The command assumed that only the replaced replica lacked the manifest.

**Fix.** If another replica lacks it too, the command waits up to 15 s for the change to be secured, and otherwise exits with status 3. The new directory is complete either way.

**Test.** `TestReplacementThatAnotherReplicaLacksIsNotConfirmed` in `deploy`.

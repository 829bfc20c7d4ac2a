# A revocation that only removed replicas stored exited 0

Found by a tester (a model) on real processes. After `set-group 3 4 5`, an older copy of `cluster/` revoked a token at replicas 0 to 2, which still ran. The cluster went on accepting it.

**Cause.** Removed replicas keep the manifest in which their successors are learners. The command adopted that one and never asked the replicas that it named, ignored the learners' refusals, and took
any secured manifest of the same version for its own.

**Fix.** A command asks again after each manifest that it adopts, and takes a learner's too. While a change of the group is unfinished and a learner lacks the new manifest, only the log can confirm it.
A secured manifest must descend from the command's.

A removed replica gets no later revocation either, so one that the next group omits now serves its history only while it follows a leader. A replica that is merely cut off still does (`revocation-lags`):
it cannot tell that from the loss of the majority, when operators need the history, and a lease would end both.

The same omission of learners let `authority retire` promote the new authority while one was down, which locked it out for good. That command now needs every admitted replica.

**Cost.** One more round of calls from an outdated copy. In mid-change, with a learner down and no witnesses, every change of credentials exits with status 3.

**Tests.** `TestRevocationFromAnOlderCopyFollowsTheMovedGroup` and `TestAuthorityIsNotRetiredWhileALearnerIsDown` in `deploy`.

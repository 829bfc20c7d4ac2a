# A controller that a restore had forgotten kept its grant

Found by a tester (a model) on real processes. A controller was added after a backup. After the restore, its switch was added again as manual, and its grant opened it under a confirmed do-not-operate tag.

**Cause.** A restore [replaces the keys of every address that was free in the backup](restore-reuses-controller-address.md). The replicas could neither read that controller nor send it an empty grant.

**Fix.** Each replica of a restored cluster tries the earlier keys on a datagram that it would drop. If one fits, it answers with an empty grant, through the gateway that delivered the datagram.
The report still counts for nothing. The keyring keeps the salts that a later restore removes, in `replaced_salts`.

At first only the leader answered, and a tag straight after the start could be confirmed before it had heard the controller. So a restored cluster confirms a tag on a manual switch only 8 s into a term.

**Cost.** That wait, and at most 200 such checks a second. A controller that is out of contact keeps its grant, as after any removal, and so does one whose key the restored manifest never had.

**Tests.** `TestTagAfterARestoreIsConfirmedOnlyOnceAnOrphanedGrantHasEnded` and `TestControllerAddedSinceTheBackupSpeaksForNoOtherSwitch` in `deploy`.

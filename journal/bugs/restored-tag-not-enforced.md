# After a restore, a switch moved under a tag shown as confirmed

Found by a tester (a model) on real processes. The tag had been released after the backup, so its controller held a grant again.

**Cause.** A restore kept each tag's confirmation.

**Fix.** Each restored tag counts as placed anew, and is confirmed only once its controller has the new grant.

**Cost.** A restored tag with a silent controller stays unconfirmed.

**Test.** `TestRestoreConfirmsATagOnlyAfterItsControllerHasANewGrant`.

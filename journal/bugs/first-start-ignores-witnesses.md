# Two initial disks started a second history

Found by a tester (a model) on real processes. One replica had never run, and another got its directory from `init` back. They elected a leader in term 1 again, which energized a tagged segment.

**Cause.** A first start on a bare majority counted as proved, so it polled no witness and skipped no term.

**Fix.** Only a first start that hears every replica is proved. Any other is an unproved recovery.

**Cost.** A new cluster that lacks a replica needs six witness controllers before it serves.

**Test.** `TestFirstStartOfBareMajorityPollsWitnesses`.

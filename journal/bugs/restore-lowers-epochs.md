# A third restore lowered the epochs

Found by a tester (a model) on real processes. The cluster showed as ready, and every controller ignored its commands.

**Cause.** A restore started at the greater of the clock's floor and the backup's index plus 2^32. For a restored cluster's backup, that led the clock by up to 68 minutes, and a later restore fell below it.

**Fix.** A restore starts at the clock's floor, and jumps only if the clock is behind the backup. The floor rose by 2^40, to pass what earlier releases restored.

**Cost.** None. A restore still needs a correct clock.

**Test.** The one in `internal/replication/backup_test.go`.

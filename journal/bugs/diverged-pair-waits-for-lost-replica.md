# One old disk left three running replicas with no leader

Found by `fenmark fuzz` (seed 300037353): every query was refused until the end of the run.

Replicas 0 and 1 commit entries while replica 2 and the witnesses are away. Replica 0 returns on an old disk, and starts a new term with replica 2. Before that term commits anything, replica 1 returns and shows replica 0 its rollback.

**Cause.** Replica 0 then waited for the other two, since they are intact and a majority. But replica 1 refuses a candidate that lacks its committed entries, and replica 2 one with a lower last term.

**Fix.** After 4 s with no leader, and with a skip of terms between its peers' logs, replica 0 joins as it would with a minority of intact disks.
It has then heard every replica and a recovery quorum of the witnesses, and votes only for the longest log. That is more than it needs with an undetected old disk, so no secured entry is lost.

**Cost.** Replica 1's unsecured entries are lost, as they are if it returns a second later. A write among them stops closing.

**Test.** `TestRegressions/rollback-shown-before-first-commit` in `internal/check/fuzz`. It failed 20 of 20 seeds, and now passes 60 of 60.

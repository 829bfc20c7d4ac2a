# One old disk leaves three running replicas with no leader (open)

Found by `fenmark fuzz`, as `fresh_or_refused`: every query was refused until the end of the run.

Replicas 0 and 1 commit four entries while replica 2 and the witnesses are away. Replica 0 returns on an old disk, and starts a new term with replica 2. Before that term commits anything, replica 1 returns and shows replica 0 its rollback.

**Cause.** Replica 0 now waits for the other two, since they are intact and a majority. But replica 1 refuses a candidate that lacks its committed entries, and replica 2 one with a lower last term.

**Not fixed.** No fix was tried. A vote by replica 0 would end the wait, and lose the four entries.

**Test.** The regression case of the same name in `internal/check/fuzz`, which is expected to fail.

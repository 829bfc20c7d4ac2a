# A new cabinet hid the last move of a cancelled plan

Found by `TestEarlierReleaseBackupIsRestored`, in about one run of four. A restored plan ended before its last switch had reported, and never became `applied`.

**Cause.** That switch had a new cabinet, so the move lay between two records, and neither showed it.

**Fix.** The leader keeps the replaced record of a switch that a failed plan awaits, and compares it with the new one.

**Test.** `cabinetplans_test.go` in `internal/supervisor/execute`.

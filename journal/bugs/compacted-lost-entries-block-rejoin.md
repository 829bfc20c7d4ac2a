# A replica that had compacted lost automatic entries did not rejoin

Found by a tester (a model) on real processes, with frequent compactions and one old disk. The replica stayed diverged until it was replaced, although no operator had written.

**Cause.** The search for the last irreplaceable entry ended at the compaction, and took every earlier entry for one.

**Fix.** A replica notes that position as it applies entries, and stores it with its state. A store of an earlier release lacks it, and a snapshot from a leader hides it; both are judged as before.

**Tests.** `TestReplicaRejoinsAfterCompactingLostEmptyEntries` in `internal/replica`. `TestCompactedIrreplaceableEntryIsKept` in `internal/replication` covers the other outcome.

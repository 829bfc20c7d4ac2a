# A restart revived a cluster that a restore had replaced

A cluster stopped once a controller showed it a later restore, but only in memory, and only in the replicas that heard it.
After a restart with the radio down, it elected a leader and acknowledged writes again. A majority that heard the
controller during its own recovery elected no leader, and so never recorded anything.

**Fix.** The witness is part of the stored state, and of every message. A peer stops too if that witness is far ahead of its own log,
so one old disk revives nothing. A recovering majority needs no proof of its view if the witness is 2^32 entries ahead of all its logs.

**Rejected.** Stopping on a peer's word alone: a store left over from before a restore would then stop the restored group.
Stopping with no way back: one false controller could then force a restore. The stored witness names its key, and is void once that is revoked.

**Tests.** `internal/replication/replaced_test.go`. Two of them fail without the stored witness.

# K17: a replica that was down accepted revoked tokens until it reached a peer

Known from the manual, which stated it as a limit.

**Fix.** A replica counts the peers whose manifests its own includes. Until they make a majority with it, it serves only its status, health and
metrics, and the calls that need the authority's signature, so `admin sync` still works. Other calls are refused as `NOT_LEADER`. The first fix used `STALE`, which the soak rejected for a write.

**Cost.** A replica that restarts alone no longer serves its history.

A majority with one old disk needed [a second fix](old-disk-revives-token.md).

**Test.** `TestRestartedReplicaServesNoRevokedTokenBeforeItReachesAPeer` in `deploy`.

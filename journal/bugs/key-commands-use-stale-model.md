# From an older cluster directory, `key revoke` succeeded and revoked nothing

Found by a tester (a model). A switch had been removed and added again, at a new address. `key retire` also overlooked controllers that were added
after the copy.

**Cause.** The key commands read the replicas' manifest, but the directory's model.

**Fix.** They read the model in force. Without a leader, `provision` and `key list` say that they use the directory's, `key retire` refuses, and `key
revoke` revokes the address that it knows and fails, so that it is repeated.

**Cost.** They wait up to 10 s if a majority answers and has no leader.

**Tests.** `TestKeyCommandsOfAnOlderCopyUseTheModelInForce` in `deploy`.

# After a killed `token revoke`, the token looked revoked and still worked

Found by a tester (a model): in 30 of 109 random kills. `authority retire` and `key retire` behaved alike.

**Cause.** The directory's manifest was saved first, and the repeat, like `token list`, read only that.

**Fix.** Every command that changes the manifest first delivers a staged one (`changeManifest`). With no majority, its error says so and has status 3.
`token list` prints what the replicas accept, and warns if it cannot know. `replace-replica` and `restore` write their directories under `staging/`, and rename them last.

**Tests.** `TestAdminCommandsCompleteWhenRepeatedAfterAKillAtEachStep`, `TestReplaceReplicaCompletesWhenRepeatedAfterAKill` and
`TestTokenListShowsWhatTheReplicasAccept` in `deploy`.

A tester (a model) later repeated a killed `replace-replica`, and was told to move the finished directory away. It still exits with status 2, since that directory could be a running replica's, but the error now says how to continue.

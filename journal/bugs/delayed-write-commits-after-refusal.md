# A refused close ran later

Found by a tester, which is a model, on real processes. The first attempt at a close was delayed, its retry was refused under a tag, and the first one committed after the tag's release.

**Cause.** The client took a timed-out attempt as dead, and a refusal logs nothing that bars the key.

**Fix.** If an attempt has an unknown outcome, or the caller chose the key, the client sends `CancelWrite` before it reports a refusal. If the key has committed, it repeats the write for its response. If it cannot settle the key, it reports an unknown outcome. The console does the same.

Logging every refusal at the server would also cover raw HTTP clients. It was not chosen, because refusals would then evict the receipts of accepted writes, and count as lost writes after a rollback. The API page tells such clients to cancel.

**Cost.** A key of the caller's own is used up by a refusal, and its cancellation appears in the audit log.

**Tests.** `TestRefusedCloseDoesNotRunWhenItsFirstAttemptArrives`, `TestRefusalIsFinalOnlyOnceNoAttemptCanCommit`.

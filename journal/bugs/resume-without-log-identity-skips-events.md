# A stream that resumed by version alone skipped events

Left open by [the first fix](stream-skips-events-after-old-disk.md), which only helped clients that pass `log_identity`. A tester (a model) had found the symptom.

**Cause.** With no identity, the replica assumed that the client had read its own log.

**Fix.** It now assumes the earliest log that can have had that version, and returns to the entry after that log's last shared one, with `withdrawn`.
Once every replica has matched the log after an unproved election, the leader logs the highest index that one of them discarded. Later versions are then unambiguous.
The backup and the soak's readers now pass the identity.

**Rejected, on paper.** A refusal would stop the programs that follow the released manual. A return with no logged bound would repeat up to 524,288 entries at each resume, for weeks after any restart of a bare majority.

**Cost.** A client with no identity gets events twice if it resumes between an unproved election and the return of the last replica. Each such election adds one log entry.
If most disks are lost, no replica discards anything, and the bound is the highest index that a controller has witnessed.

**Tests.** `TestStreamThatResumesWithNoLogIdentitySkipsNoEvent`, which was expected to fail, and `TestReusedVersionsAreBoundedOnceEveryReplicaMatches`.

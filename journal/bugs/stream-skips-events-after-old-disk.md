# A resumed stream skipped an acknowledged write

Found by a tester (a model) on real processes. A stream had passed version 180, in entries that were committed and not secured. One old disk removed them,
a tag was acknowledged at version 87, and the stream went on from 180.

**Cause.** A version names an entry only within one log, and the stream's cursor was the version alone.

**Options.** Streaming only secured entries needs no change of the API. But while a replica is down, the witnesses would have to save every entry, even the idle one of each 5 s, and
a stream would stop whenever they cannot. Padding the log after each unproved election bounds the reuse only if streams stop likewise. Neither was built.

**Fix.** Each response has a `log_identity`, which encodes the log's skips of terms. The replica compares it with its own by the rule that deletes lost events from the store, names the lost versions
in `withdrawn`, and returns to the first. It does the same within a stream. A replica that has not reached the cursor's log refuses with `STALE`.

**Cost.** A program must pass the new field. One that resumes by version alone kept the flaw until [a later fix](resume-without-log-identity-skips-events.md).

**Test.** `TestStreamReturnsToTheVersionsThatTheLogReuses` in `internal/history`.

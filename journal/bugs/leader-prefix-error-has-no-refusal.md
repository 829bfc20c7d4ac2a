# A forwarded call failed with no Refusal

Found by a tester (a model). With the leader paused, `/leader/.../PlaceTag` at a follower returned a bare `unavailable`, so the caller could not tell whether the write
might still commit.

**Cause.** The proxy's error handler wrote a plain Connect error. So did a full request queue.

**Fix.** A write that may have left the follower gets `OUTCOME_UNKNOWN`. A read, or a call whose dial failed, gets `NOT_LEADER`. A full queue gives `STALE`. The proxy's 2
s also covered the transfer of the answer, and now ends with its header.

**Cost.** None.

**Test.** `TestFailedForwardingSaysWhetherAWriteMayCommit` in `internal/server`.

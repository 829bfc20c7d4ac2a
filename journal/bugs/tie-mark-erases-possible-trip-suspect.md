# An early closed mark of a tie erased the suspect of a replaced fuse

Found by a tester (a model) on real processes. A crew disconnected the faulted end of a lateral behind a `possible_trip` fuse. Its tie was marked closed early, and then the fuse. The end left the outages, and automation could close onto it.

**Cause.** The fuse's mark cleared every segment of its zone that counted as live, even by a mark alone.

**Fix.** It clears a segment only if that is joined to the fuse within the zone, or has a supply that is sensed or needs no closed mark.

**Cost.** An end with no sensor that was really backfed through a manual tie is listed as faulted until its repair report.

**Test.** `TestTieMarkKeepsTheSuspectOfAReplacedFuse` in `internal/supervisor/execute`.

# A failover forgot ended losses of sources, or repeated one

Found by testers (models). Eight sources were lost and returned, the leader was killed, and eight more were lost: closing did not stop, and eight ties closed onto the failing grid.
In another run, a new leader logged an ended loss again from the last status of a silent breaker.

**Cause.** The times of the losses were in the leader's memory, and a new leader rebuilt them from events that compaction drops after 20 s. Which dead readings a return had outdated was not logged either.

**Fix.** The source's segment logs `source_lost_ms`, and the count reads only the log. A return logs a bound on the clock of each breaker that still shows the loss. Log time was not used for that, since it stops with no leader.

**Cost.** Two fields of format 6. Each new loss reads the records of all sources, until closing stops.

**Test.** `TestEndedLossesCountAfterAFailover` and `TestNewTermDoesNotRepeatAnEndedLoss` in `internal/supervisor/execute/observe`.

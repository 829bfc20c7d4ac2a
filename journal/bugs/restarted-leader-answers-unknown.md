# A restarted leader answers `unknown` for 15 s

Found by a tester (a model) on real processes.

**Steps.** With 320 switches, kill the leader and start it a second later. Query every switch at that replica each second.

**Seen.** About a fifth of the states are still `unknown` from 10 to 15 s after the restart. A restarted follower knows them all within 4 s. No answer is false.

**Cause.** Heartbeats echo the old leader's clock until their controller gets an answer, which it requests only after `HeartbeatsPerAnswer` heartbeats.
The other replicas can date those statuses, but the restarted one has no relation to its former clock.

**Fix.** The leader answers each heartbeat that echoes the former clock of a restarted replica. Those answers were due within five heartbeats, and now fall within one.

**Test.** `TestRestartedLeaderKnowsPositionsWithin10Seconds` in `internal/check/stories`.

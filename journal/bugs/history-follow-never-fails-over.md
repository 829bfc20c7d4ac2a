# `history follow` spun on one replica

Found by a tester (a model). With the history of replica 0 unavailable, the command printed nothing and used a core.

**Cause.** Each round opened a new client, which starts at replica 0, discarded the stream's error, and had no delay.

**Fix.** The command takes the replicas in turn, waits 100 ms between them, and fails once none has advanced for the timeout.

**Cost.** None.

**Test.** `TestHistoryIsCompleteOrSaysWhatItLacks` in `internal/console`.

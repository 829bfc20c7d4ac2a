# An offline backup did not say that its history ended early

Seen by a tester (a model): the history ended one entry before the log. After a power loss, it could lack more.

**Cause.** The backup reported only gaps between stored ranges.

**Fix.** It also warns of the versions between the history's end and its own.

**Test.** `TestArchiveKeepsGapsAndEndsAtItsVersion` in `internal/history`.

# A backup replaced a complete history with an almost empty one

Found by a tester (a model) on real processes. A replica restarted without its history and became the leader while it still copied the events.
`admin backup` then overwrote 1,500 audited writes with about 30, and exited 0.

**Cause.** The download tried another replica only after an error, and nothing compared the result with the file that it replaced.

**Fix.** The download keeps a list of missing ranges, and asks each serving replica that holds a part of one. It fails if such a replica fails.
`backup` and `offline-backup` then compare their coverage with the earlier backup of the same cluster. If that has more, the new pair goes to `FILE.incomplete`, with status 3.

**Cost.** A history with a gap makes the command read the earlier archive. After the restore of an older backup, a scheduled backup fails until the later file is moved away.
`offline-backup` does not know `history_days`, so it also keeps an earlier file whose only further events have expired.

**Test.** `TestBackupReplacesNoMoreCompleteOne` in `deploy`.

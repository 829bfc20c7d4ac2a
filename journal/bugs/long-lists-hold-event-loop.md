# A whole list of tags or outages held the event loop for longer than a heartbeat

Found by a model on real processes: [up to 184 ms](k21-pauses-at-scale.md) with 99,000 tags and 11,000 dead segments, against a heartbeat of 50 ms.

**Cause.** One turn built every row.

**Fix.** `ListTags` takes only the immutable records and each segment's supply in the loop, and the request's goroutine builds the rows. So the list is still linearizable.
`ListOutages` builds at most 1,024 rows in a turn. A longer list has the segments that are dead at its last turn, and the version of its first.

Three runs each at 1,500 feeders, with everything dead, on a shared machine (`go test -v ./internal/supervisor -run 'TagListIs|LongOutage'`). The run on real processes was not repeated.

| list | whole | longest part in the loop |
| --- | --- | --- |
| 96,000 tags | 32 to 36 ms | 12 to 14 ms |
| 12,000 outages | 33 to 52 ms | 7 to 8 ms |

**Cost.** The causes in a list of over 1,024 outages can be a few turns apart.

**Tests.** `TestTagListIsCompletedFromTheStateAtItsVersion` and `TestLongOutageListIsDescribedInParts` in `internal/supervisor`.

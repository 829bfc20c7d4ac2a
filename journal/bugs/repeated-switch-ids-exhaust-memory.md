# A viewer's queries with repeated switch ids ended a replica

Found by a tester (a model). Twelve queries that each named one switch 524,278 times took a replica past 2 GiB.

**Cause.** Neither the ids of a request nor the bytes of the requests in progress were bounded, and each repeated id got its own row.

**Fix.** The handler refuses more than 120,000 ids and removes repeated ones (`supervisor/sizes.go`) before the event loop sees the request.
Bodies count against a shared budget as they arrive, a compressed one at its largest possible size. Large ones are decoded one at a time.

**Cost.** An answer has one state for each distinct id in `switches`, so a client that repeats ids cannot match states by position.

**Tests.** `TestRepeatedSwitchIDGivesOneState`, `TestRequestPastALimitIsRefusedAsInvalid` and `TestCompressedBodiesCountAtTheirLargestSize` in `internal/server`.

# A write over its limit deposed the leader

Found by a tester (a model). A forecast of 2 million steps blocked the event loop for 1.9 s, and the answer told the client to retry at the next leader.

**Cause.** The loop encoded the request for its receipt before it checked the count. The log line held the whole request too.

**Fix.** The handler checks counts and length first (`supervisor.CheckSize`), and refuses a viewer before it reads the body. Valid writes above 4 KiB reach the loop
one at a time, since a turn could take 64 of them. The log line gives only their size.

**Cost.** Concurrent large writes each wait for the commit of the one before.

**Test.** `TestEventLoopGetsOneLargeWriteAndNoOversizeOne` in `internal/server`.

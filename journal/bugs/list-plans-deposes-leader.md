# Viewers that listed the plans deposed the leader

Found by a tester (a model). With 10,000 finished plans, 200 viewers made turns of the event loop take 650 ms.

**Cause.** A turn served 32 reads, whatever their size. `ListOutages` also ran the planner for every dead area in one turn.

**Fix.** The loop first estimates a read's rows. Above 256, the read waits outside the loop, which gets one at a time, with a pause of about its own duration
(`server/largecalls.go`). Tokens take turns, and small reads do not wait. `ListOutages` explains at most four areas in a turn, and then builds its list from one state.

**Rejected.** Pages, which existing clients would not follow. One shared answer for equal requests, which a different `after_version` defeats.

**Cost.** A large read takes one more turn, and at most one is answered in each round trip to a majority. One that waits 5 s is refused as `STALE`.

**Tests.** `TestEventLoopGetsOneLargeReadAtATime` in `internal/server`, and `TestListOutagesSpreadsItsSearchesOverFlushes` in `supervisor/execute`.

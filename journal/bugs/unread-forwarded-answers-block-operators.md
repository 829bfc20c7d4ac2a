# One viewer's unread answers blocked every forwarded answer at a follower

Found by a tester (a model) on real processes. After about 350 unread lists of 3 MB through `/leader`, the follower held 1.2 GiB, and an operator's writes got no answers there.

**Cause.** The forwarder had Go's default HTTP/2 windows. It buffered up to 4 MiB of each answer, outside every budget, until the shared connection's 1 GiB was full.

**Fix.** It buffers 64 KiB of each. The rest stays at the leader, which charges it to the caller's token.

**Cost.** A forwarded answer travels at 64 KiB for each round trip between the replicas.

**Test.** `TestForwarderBuffersLittleOfAnUnreadAnswer` in `internal/server`.

# Stalled requests never timed out, and blocked every write

Found by a tester (a model). 4,096 connections with no token each sent half of a body. The leader then accepted no connection, and kept leading, so no tag could be placed
at any replica.

**Cause.** A body had no deadline, and `net/http` drains one even for a 401. One limit counted all connections, and the listener stopped accepting at it.

**Fix.** `server/httplimit`. Each 16 KiB of a body or a response has a deadline. Deadlines alone would not do, since a client can reconnect. So the listener always
accepts, connections without a token have a limit of their own, and a full pool closes a connection of the address or token that holds the most. Health checks need no
token and used the queue of reads, so concurrent ones now share one read.

**Cost.** A request below 1.6 KiB/s fails. A connection is anonymous until its first request, so a flood from the client's own address, or from over 1,000 addresses, can
evict it during its handshake. The client then retries. Connections that have authenticated are not affected.

**Test.** `TestStalledAnonymousConnectionsBlockNoWrite` in `internal/server`, and the tests of `internal/server/httplimit`, in virtual time.

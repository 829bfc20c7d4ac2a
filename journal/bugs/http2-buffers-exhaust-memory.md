# HTTP/2 buffers exhausted a replica's memory

Found by a tester (a model). 1,000 connections with no valid token each posted 1.3 MB a second. A replica with 2 GiB exited.

**Cause.** With the defaults of `net/http`, each connection buffers a frame of 1 MiB and 1 MiB of bodies. The budgets count only what a handler has read.

**Fix.** Frames take 16 KiB, and the window is 64 KiB. The cost is that an upload, such as a model, advances by at most 64 KiB for each round trip.

**Test.** `TestConnectionBuffersLittleOfAnUnreadBody`.

The next tester saw a viewer's large queries fill the one window between a follower and the leader, which delayed a forwarded tag by up to 5.7 s.
The operators' writes now have their own connection: `TestForwardedWritesShareNoConnectionWithAViewer`.

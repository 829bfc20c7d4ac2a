# A viewer's unread answers through `/leader` block the operators' answers

Found by a tester (a model) on real processes.

**Steps.** Place 2,500 tags with reasons of 1,000 bytes. With one viewer's token, open 30 connections a second to a follower, call `ListTags` through `/leader` on each
with `Accept-Encoding: identity`, and read nothing. Meanwhile, call `PlaceTag` through `/leader` at that follower with another token.

**Seen.** The follower grew to 1.2 GiB. By 400 requests, the writes committed but got no answer within 4 s, until the first readers were cut off.
The same calls at the leader blocked nobody.

**Likely cause.** `buildPeerTransport` has the default HTTP/2 windows: 4 MiB for a stream, and 1 GiB for the connection that all callers share.
The follower buffers each whole answer, which frees the leader's budget, and its own budget counts only the proxy's copy buffer.

**Open.** `TestForwarderBuffersLittleOfAnUnreadAnswer` in `internal/server`.

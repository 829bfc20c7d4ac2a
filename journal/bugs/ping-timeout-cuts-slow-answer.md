# A large answer never arrived over 56 kbit/s

Found by a tester (a model). Each attempt ended after 4 s.

**Cause.** The answer to an HTTP/2 ping waited behind the response, for longer than its 2 s.

**Fix.** A connection ends after 4 s with no byte at all. Pings only cause that traffic.
A response that has begun also gets 16 s between reads: a cancelled one stayed queued on the link, ahead of each retry.

**Cost.** None.

**Test.** `TestAnswerThatTricklesBelowOneFrameEachPingArrives` in `api/client`.

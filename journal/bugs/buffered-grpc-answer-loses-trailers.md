# A buffered gRPC answer lost its status

Found by a tester (a model) on real processes. Short answers had a `Content-Length`, and so no trailers over HTTP/1.1. This was a regression of [another fix](slow-queries-retain-pooled-buffers.md).

**Cause.** The buffer discarded the handler's flush.

**Fix.** The flush is repeated after the buffer is written.

**Test.** `TestBufferedAnswerKeepsItsStatusInEachProtocol` in `internal/server`.

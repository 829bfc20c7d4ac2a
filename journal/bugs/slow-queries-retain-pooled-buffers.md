# Slow uploads retained large pooled buffers

Found by a tester (a model) on real processes. One viewer alternated queries with answers of 6 MB and slow uploads of 56 KB. After about 350 uploads, the leader passed 2 GiB.

**Cause.** Connect reads a request into a buffer from the pool that also holds the method's encoded answers. The budget counted only the body's length.

**Fix.** A handler starts only once the body has arrived, up to 4 MiB. A slow reader of a short answer could retain a buffer too, so every unary answer is now copied before it is sent. That costs one copy of each.

**Test.** `TestHandlerStartsOnlyWithTheWholeBody` and `TestUnaryHandlerEndsBeforeItsAnswerIsRead` in `internal/server`.

# An early cut divided the segments of a running retest

- **Found by** `fenmark fuzz`, seed 320018814 (`oscillation`).
- **Symptom.** Each [retest](retests.md) restored one segment, although it had been started for several. One switch interrupted its customers four times in 10 s.
- **Cause.** The tester's open makes the interrupted segments await evidence until their reports arrive. That state spread through the retest's planned close to the segments under test.
  `cutUnsettled` then opened a switch with no line test among them, which needed another retest.
- **Fix.** A segment that waits for a retest or a transfer gets no [early cut](early-cuts.md).
- **Cost.** None known.
- **Test.** `TestRegressions/early-cut-divides-retest` in `internal/check/fuzz`: that scenario under seed 70, which showed the race.
- **Open.** `TestRegressions/seed-320018814` is still expected to fail, first under seed 123 (127 with ideal sensors). Under seed 123, a retest is cancelled before its last close.
  The restoration that replaces it opens four switches with no line test, and three retests by one switch follow. The reason for those opens was not traced.

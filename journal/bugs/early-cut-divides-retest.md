# An early cut divided the segments of a running retest

- **Found by** `fenmark fuzz`, seed 320018814 (`oscillation`).
- **Symptom.** Each [retest](retests.md) restored one segment, although it had been started for several. One switch interrupted its customers four times in 10 s.
- **Cause.** The tester's open makes the interrupted segments await evidence until their reports arrive. That state spread through the retest's planned close to the segments under test.
  `cutUnsettled` then opened a switch with no line test among them, which needed another retest.
- **Fix.** A segment that waits for a retest or a transfer gets no [early cut](../early-cuts.md).
- **Cost.** None known.
- **Test.** `TestRegressions/early-cut-divides-retest` in `internal/check/fuzz`: that scenario under seed 70, which showed the race.
- **Remainder.** Under seed 123, three retests by one switch still followed a cancelled one. A search now gets [two interruptions](../two-interruptions-per-search.md).

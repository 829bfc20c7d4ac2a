# A search ended before it had tested every healthy suspect

- **Found by** a developer (a model), in storms with several faults on one feeder and few line tests.
- **Showed as** healthy segments that stayed dead until a repair report, which breaks promise 6.
- **Cause.** Retests could interrupt the same customers [at most twice](../two-interruptions-per-search.md) for one incident. With hidden faults on two branches, each interruption finds one,
  and the suspects that were cut off both times need a third.
- **Fix.** The record of an interruption holds the number of suspects at that time. A third or later retest may start if that number has fallen since, or if a line test of its suspect has failed since.
  The first can happen once for each segment. The second cannot repeat, since no close may reach all the segments of a failed test. So the search ends. After eight retests, the pauses still apply.
  An older record has no number, and shows no fall.
- **Safety.** The limit protected customers from interruptions, and no promise rests on it. Each retest passes the same admission as before.
- **Cost.** More interruptions of live customers in such searches. The last suspect of a set, which is healthy only if the fault was temporary, can now get its one retest as a third interruption.
- **Tests.** `TestSearchContinuesWhileEachRetestLeavesFewerSuspects`, and the case `third-interruption-refused`, whose seed 85 failed before the fix.

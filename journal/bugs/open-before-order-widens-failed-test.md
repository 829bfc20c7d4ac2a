# A failed test counts as reaching a segment that a crew had cut off before its order (open)

Found by `fuzz`, in seed 5800022 of `--ordinary --practices`. With no leader, a crew opens a manual switch before its order is logged. A breaker's shots then fail their tests, and the order and the mark follow.

**Cause.** An order dates the open of its switch, so a test before it counts as having reached the far side. A later test of the near side alone is then not recognized as a repeat, and could meet the fault once more.

**Attempt.** Treating a mark under an order as undated, like any other, passes the case in 12 runs, the stories and the tests of orders. It was dropped on reading: a crew that sectionalizes a failed set under an order
would then make every test of the near side a repeat, and that load would wait for a patrol.

**Test.** The regression case of this name is expected to fail.

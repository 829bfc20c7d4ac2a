# A tie that had once been stuck was never used for a retest

Found by `fuzz`, with seed 210004633. A tie with no line test was stuck for a second. The segment behind it then became a suspect of a failed test, and stayed dead.

**Cause.** Only a successful move or an operator clears the flag of a stuck switch. The tie could no longer be retried, since it may not energize a suspect, and no retest relied on a flagged switch.

**Fix.** The first retest of an outage may use such a switch, if no other retest is possible. Admission checks it like any other, and a line test still precedes the supply.

**Cost.** If the switch is still stuck, the customers between it and the testing switch are interrupted once in vain. If it is freed later, an operator must mark it fixed.

**Tests.** `TestRegressions/seed-210004633` in `internal/check/fuzz`, and `TestJointThatIsKnownToBeStuckGetsOneRetest` in `internal/supervisor/execute`.

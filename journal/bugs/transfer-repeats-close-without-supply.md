# A transfer repeated its close while the new supply was dead

Found by `fuzz`, seed 380002685, in which an operator opens and closes the receiving feeder's breaker every 1.25 s.

**Cause.** A close that finds no supply was repeated, and its plan kept the interrupted customers from their own feeder meanwhile, for 64 s. Only a return to normal gave up.

**Fix.** Every plan that moves live load gives up then, and restoration takes the load back.

**Test.** `TestRegressions/transfer-repeats-close-without-supply`.

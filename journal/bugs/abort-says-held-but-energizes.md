# `plans abort` promised a hold that a released close defeated

Found by a tester, which is a model, on real processes. The abort printed that a3 was held out of supply, and the tie closed 2 s later.

**Cause.** The prediction listed every dead segment of the plan, from its own copy of the rule, and ignored released steps.

**Fix.** The held segments come from the function that the abort uses, less those that a close in doubt may energize. Released steps, and what they may energize, get their own warning.

Naming them in `closing stop` too was undone: the console asks again when an effect changes, so a storm kept the stop from being confirmed.

**Test.** `TestAbortNamesTheCloseThatItCannotStop`.

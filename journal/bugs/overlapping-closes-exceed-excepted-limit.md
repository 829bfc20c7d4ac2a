# Two overlapping closes exceeded a limit that the normal state breaks too

Found by `fuzz`, and traced by a reviewer (a model). After two repairs, with a forecast about to rise fourfold, a close left an element up to 1.2% above its normal-state value.

**Cause.** Such an element is held to its normal-state value, and that comparison is exact only with every released close done. With capacitors, the state between two closes can draw more.

**Fix.** While that exception applies to a tree with capacitors or generation, a close waits until the other closes of its feeder are resolved.

**Limit.** A close whose controller is silent makes no other wait, since that could last for ever.

**Cost.** One close time for each such close.

**Test.** `TestRegressions/close-after-two-repairs-overloads-feeder` and `TestRegressions/pickup-in-return-exceeds-excepted-limit`.

# A repair promised customers that it did not restore

Found by a tester (a model) in a browser, on `fenmark up` with 24 ordinary feeders. While a source was lost, "restores 228 customers" restored none.

**Cause.** The ranking left no room for the cold load of a reclose, about 1%, which decides once a lost source has filled its neighbours. It also ignored allowances.
A first guess, that it counted the lost source as a supply, was wrong: small networks and 30 seeds with no laterals showed no excess.

**Fix.** The ranking's planner gets both. Allowances change the figures, and not the order. Of 30 seeds of 12 ordinary feeders with a fault and a lost source, 2 promised too much before, and none does now.

**Cost.** Every recloser gets the factor of the longest sequence, so a figure may be a little low. Under an allowance, the ranking is computed twice. Its time was not measured.

**Test.** `TestRepairLeavesRoomForTheColdLoadOfAReclose` and `TestRepairKeepsTheAllowances` in `console`.

# Import refused a three-winding transformer on a feeder

Found by a tester, which is a model, on real processes. Short-circuit voltages of 10.5, 6.5 and 17.5% gave an error about a negative `x_ohm`.

- **Cause.** One winding's share of the star impedance is often slightly negative, and a line's cannot be.
- **Fix.** The negative share moves to the other windings, so that the impedance from the supply to each secondary stays exact. A note says so. Allowing negative reactance would have broken the bounds of the limit check.
- **Cost.** One secondary's load changes the other's voltage by a slightly wrong amount.
- **Test.** `TestThreeWindingTransformerWithNegativeShare`.

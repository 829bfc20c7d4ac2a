# The check of positions ignored a close by hand of a removed tie

Found by `fuzz`, with seed 400026932. A crew closed a tie whose controller was down, and an operator then removed that tie from the model.
The only tie left in the model that could explain the supply was silent, and was inferred closed. It was open.

**Cause.** The check was wrong. It exempts an open switch beside an unreported close by hand, since the estimate assumes no such close,
but it skipped a switch that the leader's model lacks. The promises also assume that the model matches the plant.

**Fix.** The check counts the close of a removed switch like any other: until its report is due, and only for switches joined to it.
The product is unchanged. Remove a tie from the model only once it is known to be open.

**Test.** `TestRegressions/removed-tie-closed-by-hand`: the shrunk case, with the `radio_down` that the fuzzer draws with every `remove_tie`.

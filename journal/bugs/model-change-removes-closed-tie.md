# A model change could remove a tie that carried load

Found by `fenmark fuzz`. Its segments then had no supply in the model, and a later line test reached more than the estimate allowed.

**Cause.** No obstacle covered a removed switch's position.

**Fix.** The change is refused.

**Cost.** The feeders must return to normal first.

**Test.** `TestObstacles` in `supervisor/modelchange`.

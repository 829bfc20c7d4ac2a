# The plant seemed to refute a proof that a segment is undecidable (K16)

Found by `fenmark fuzz`, in 1 of 640,000 seeds whose number was not kept, and again as seed 200047353 at `cb12225`. Only the second was traced.

**Cause.** The proof was right, and its replay was wrong. The counterexample was dated at the moment of the trip. The plant starts simultaneous faults a microsecond apart, so the added fault tripped just after the replay had ended.

**Fix.** Both histories are played for 10 microseconds longer before they are compared.

**Test.** `TestPlantConfirmsCounterexampleAtTheMomentOfItsTrip`.

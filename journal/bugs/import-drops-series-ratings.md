# Import dropped the ratings of merged switches

Found by a tester, which is a model, on real processes. A 100 A breaker in a feeder bay, at a transformer or beside a disconnector was not in the network, and a pickup loaded it to 159 A.

- **Cause.** Every step that removed an element discarded its rating.
- **Fix.** A removed element passes its rating to the one in series with it (`ratings.go`). That also covers switches at feeder transformers and on low voltage, switches that a parallel line bypasses, and radial branches above a substation. A rating on the sum of several feeders or sources has no place in the format: a coupler's caps each feeder behind it, and a note gives its value.
- **Cost.** Networks must be imported again, and may then restore less.
- **Test.** `TestTightestRatingInSeriesApplies`.

# K25: a segment that had passed a line test stayed a suspect

Found by `fenmark fuzz`, seeds 930065900, 32000581 and 930081210. A suspect was restored through a line test, and another fault took that supply 0.4 s later. The remaining supplies had no line test, so it stayed dead.

**Cause.** Only a supply that outlasted the slowest trip counted as proof.

**Fix.** A supply that began with a passed line test also ends the earlier verdicts, the count of brief supplies and the membership of earlier failed sets. The close must be commanded, and the switch and the model must agree on its line test.
The proof extends through each switch whose own complete record shows it closed while both of its sides gained voltage. Such a close completes only if no fault is present in what it energizes,
so no fault from before it can be energized later. The outage that follows is judged as before. Tags and holds are not affected.

**Cost.** None found.

**Tests.** The three seeds in `TestRegressions` of `internal/check/fuzz`.

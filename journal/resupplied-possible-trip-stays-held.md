# Resupplied possible trip stays held (open)

Found by a tester (a model) on real processes. A `possible_trip` lateral keeps a hidden hold after an operator resupplies it, so a later fault or return to normal leaves healthy customers dead (a regression of 489cab4).

**Open.** No fix was tried. It has no test yet.

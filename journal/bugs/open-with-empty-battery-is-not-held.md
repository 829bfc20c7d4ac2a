# Automation closed a switch that a crew had opened while its battery was empty

Found by `fuzz`.

**Cause.** A cabinet that restarts has no cause for its position, and only the cause `manual` took a hold. If the neighbours had already proved the open, even that cause was ignored, since the new record showed no move.

**Fix.** `attributeMove` counts an open with no cause as a person's, unless a command was under way, or the switch is protective and its neighbours show a trip that no other switch has reported. `holdInferredOpen` covers an open that the neighbours proved first.
The first attempt held every protective switch too. It stranded the load of `source-returns-onto-fault-behind-silent-breaker`, whose neighbours do show the trip.

**Cost.** A grant's open that was never reported before the battery ran out now needs a release.

**Test.** `TestRegressions/open-by-hand-with-empty-battery-is-not-held`, and `TestInferredOpenIsHeldIfANewCabinetShowsAPersonsOpen` in `internal/supervisor/execute/observe`.

# The advised repair report left the zone dead

Found by a tester (a model) in a browser, on `fenmark up` with 24 ordinary feeders. The printed command and the default of the dialog stated no finding.

**Cause.** With no finding, the laterals stay suspect.

**Fix.** In a zone with fuses, both commands are printed, and the dialog requires a choice. `--found` is no default, since it clears laterals that nobody has patrolled.

**Cost.** One more choice in the dialog.

**Test.** `TestAdvisedRepairNeedsAFindingInAZoneWithFuses` in `console`, and `TestPrintedRepairStatesAFindingInAZoneWithFuses` in `cli`.

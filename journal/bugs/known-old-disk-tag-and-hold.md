# One old disk lost a do-not-operate tag and a hold

Found by a tester (a model) on real processes. Automation opened the tagged switch although the loss had been detected, and supplied the held segment after `closing resume`.

**Cause.** The [lost write](known-old-disk-loses-write.md). Beyond that, a known loss blocked only closes, and its reason named only tags.

**Fix.** Both writes now wait for the witnesses. While a loss stands, no command or new grant moves a switch [whose tag may be lost](restore-stops-isolation.md), and the reason lists all that must be checked.

**Cost.** A fault beside such a switch is isolated more widely until the resume.

**Tests.** `TestTagIsNotConfirmedByItsBoundaryControllersAlone`, `TestConfirmedTagSurvivesRollback`, `TestSwitchWhoseTagMayBeLostMovesOnlyAfterAResume`.

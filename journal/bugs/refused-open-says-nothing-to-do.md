# A refused open said that nothing needs to be done

Found by a tester (a model). The controller was silent, and the switch had been closed by hand.

**Cause.** The advice trusted the logged position until operators are shown a silence, which is later than the admission check sees one.

**Fix.** The advice for a refused move uses the admission check's silence too.

**Cost.** None.

**Test.** `TestRefusedOpenOfASilentSwitchDoesNotTrustItsPosition` in `internal/supervisor/execute`.

# Load behind a pickup was not blamed on its lost source

Found by a tester (a model) in a browser, on `fenmark up` with 24 ordinary feeders. The alarm said "Wait" for cold load, or "Repair the fault" after the repair.

**Cause.** A lost source was noticed only at the boundary of the dead region. A pickup between the two hid it.

**Fix.** A segment that a limit keeps dead, and whose normal source is lost, has the cause `source_lost`.

**Cost.** Its alarm has priority 2, as the others of that source do.

**Test.** `TestLoadBehindAPickupWaitsForItsLostSource` in `console`.

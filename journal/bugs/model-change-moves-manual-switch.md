# A model change overwrote a manual switch's position

Found by a tester (a model). A tie then closed onto a located fault through it.

**Cause.** A switch whose normal position changed got a new record.

**Fix.** It keeps its record, and `apply` prints a note.

**Cost.** None.

**Test.** `TestManualSwitchKeepsItsPositionWhenItsNormalOneChanges` in `supervisor/modelchange`.

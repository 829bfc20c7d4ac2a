# A printed command failed for an id that starts with "-"

Found by a tester (a model). The parser took the id for a flag.

**Cause.** Ids were quoted for the shell only.

**Fix.** Such an id follows `--` or `=`.

**Test.** `TestPrintedCommandTakesNoIDForAFlag`.

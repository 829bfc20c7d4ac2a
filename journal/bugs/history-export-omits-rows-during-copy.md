# An export omitted rows that were being copied

Found by a tester (a model). Only the name of the find remains; the cause is from the code.

**Cause.** The export printed the gaps of its last page. A gap that was filled after its own page had been read was never named.

**Fix.** Each page contributes the gaps among the versions that it spans.

**Cost.** None.

**Test.** `TestExportNamesTheGapsOfEveryPage` in `internal/cli`.

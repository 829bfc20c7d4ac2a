# A model change altered past indices

Found by a tester (a model). Only the name of the find remains; the test reproduces it.

**Cause.** Every period was divided by the present number of customers served.

**Fix.** The event of a change holds the earlier number, and each row is divided by that of its own time.

**Cost.** Changes that an earlier release stored lack the number, so the periods before them still use a later one.

**Test.** `TestModelChangeKeepsThePast` in `internal/history`.

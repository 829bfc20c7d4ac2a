# After a restore, every tag was listed as placed again

Found by a tester (a model). The history had two placements of one tag.

**Cause.** Any unconfirmed tag in an entry counted as placed.

**Fix.** A tag that exists already is listed as needing a new confirmation.

**Cost.** None.

**Test.** `TestTagThatLosesItsConfirmationIsNotPlacedAgain` in `internal/history`.

# The history of a misspelled feeder was empty

Found by a tester (a model). `history --feeder nosuch` exited 0.

**Cause.** The id was only a key's prefix.

**Fix.** An id that neither the model nor any event has is `NOT_FOUND`. A removed feeder keeps its history.

**Cost.** None.

**Test.** `TestHistoryIsCompleteOrSaysWhatItLacks` in `internal/console`.

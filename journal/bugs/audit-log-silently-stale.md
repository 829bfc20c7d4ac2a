# The audit log omitted writes while one disk was low

Found by a tester (a model). A replica whose history had paused for lack of space listed 0 of 5 writes with no gap, and its stream stayed silent.

**Cause.** Neither a list nor a stream compared the store's version with the applied one.

**Fix.** A list names the unsaved entries as a gap. A stream that has sent all it has ends with `STALE` if the store has a problem, or has not advanced for 10 s.

**Cost.** A stream also ends during a long loss of the majority, and must be resumed.

**Test.** `TestUnsecuredEntryIsAGapUntilItIsSecured` in `internal/history`, and `TestHistoryIsCompleteOrSaysWhatItLacks` in `internal/console`.

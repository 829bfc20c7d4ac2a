# Marking a blown fuse open discarded an earlier repair report

Found by a tester (a model). A repair report behind a `possible_trip` was accepted, and said that the dead lateral had supply. The later mark made it `faulted`.

**Cause.** The fault was dated at the mark.

**Fix.** A possible trip is logged with its time, and a later repair report counts, unless more fault current precedes the mark. The report's answer
says that the supply is uncertain.

**Cost.** A report in the few seconds between the fault current and its alarm must still be repeated.

**Test.** `TestRepairBehindAPossibleTripCountsUntilTheNextPassage` in `internal/supervisor/execute`.

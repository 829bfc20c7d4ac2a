# A later fault nearby ended the suspect of a failed test

Found by a tester (a model). A switch with no line test then closed onto it.

**Cause.** A fault or a repair in any tested segment ended the set, even in one that had had supply since.

**Fix.** Each suspect ends only with its own report or lasting supply. A member that has passed explains nothing, and its later outage starts no retest.

**Cost.** More segments wait for a patrol.

**Test.** `TestLaterFaultDoesNotExplainAFailedTest` and `TestLaterFaultStartsNoRetestOfTheLastSuspect` in `supervisor/execute`.

# A transfer that had become possible waited for up to 80 s

**Found by** a tester (a model), on real processes, before any release had it. An operator put the third feeder back into automatic mode 82 s after a fault. The load returned 74 s later, against 1.8 s before.

**Cause.** [The back-off of fruitless searches](../needless-planning.md) reached 80 s by the timed reviews alone, and no write of an operator ended it.

**Fix.** The pause grows only with over 8,192 dead segments, where the searches load the leader, and only to 20 s. Ending it at each possible cause was rejected: a controller's return is one, and a hurricane has many in each second.

**Cost.** More searches than with the long pause, which was not measured apart.

**Test.** `TestTransferStartsSoonAfterManyFailedSearches` changes the mode 45, 85 and 165 s after the fault, and each fails without the fix. A first test, a scenario for the simulator, passed without the fix and was removed.
No test reaches the longer pause of a large storm.

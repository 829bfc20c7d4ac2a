# Many outages beside a located fault erased it

Found by a tester (a model). Its passage left the bounded record.

**Cause.** The verdict was always derived anew from the events.

**Fix.** The entry that drops events first logs a finding for each segment whose verdict rests on them, clear ones included.

**Cost.** None.

**Test.** `TestRepeatedOutagesBesideALocatedFaultKeepIt` in `supervisor/execute`.

# A list of outages by bus deposed the leader

Found by a tester (a model). With 600 `possible_trip` rows, one client that named 29,101 buses in `ListOutages` took 0.4 to 0.7 s of the event loop for each call.

**Cause.** Each such row searched the whole list of buses. The estimate of a read's size did not count those rows.

**Fix.** The requested segments form a set, and the possible trips count towards the size.

**Test.** `TestPossibleOutagesAreSelectedByBusAndCountAsRows`.

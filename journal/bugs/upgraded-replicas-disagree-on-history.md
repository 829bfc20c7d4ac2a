# After an upgrade, a new replica had other events than its peers

Found by a tester (a model) on real processes. The same report had one incident there, and two at the others.

**Cause.** The peers keep what the earlier release derived. An empty replica got the old entries from the uncompacted log, and derived them by the new rules.

**Fix.** Once a replica has applied an entry of the present format after one of an earlier format, it compacts its whole log. An empty replica then gets a snapshot, and copies the events.

**Cost.** One snapshot at each upgrade, which a follower that lags at that moment must fetch. A release that changes the events but not the format is not covered.

**Test.** `TestNewReplicaCopiesTheEventsOfAnEarlierRelease` in `deploy`.

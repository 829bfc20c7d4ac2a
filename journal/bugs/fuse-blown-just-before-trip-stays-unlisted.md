# A fuse that blew just before a trip stayed unlisted

Found by a tester (a model). If a fuse blew within about 0.1 s before an upstream trip, its dead lateral counted as restored, with no outage and no alarm.

**Fix.** A passage that ends in a zone which the trip's fault is not in opens a [lateral incident](../lateral-incidents.md).

**Test.** `TestFuseThatBlowsJustBeforeATripIsListed`.

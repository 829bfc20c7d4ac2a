# Late open mark in radio outage strands load (open)

Found by a tester (a model) on real processes. If a lateral is transferred by hand while a nearby radio is briefly down, it stays unproved after the controller returns with no event, and strands its new neighbour at the next fault (a regression, probably of af7688f).

**Open.** No fix was tried. It has no test yet.

# A late false flag explained an outage after a good mark

Found by a reviewer (a model), from reading. The origin of an outage, the inferred trip of a silent switch and two rules for lateral incidents read a flag by the present mark of its indicator. A flag from before a good mark could so turn a crew's open into a trip, which holds nothing.

**Fix.** All four use `HadUsableIndicator` at the time of the flag.

**Test.** `TestLateFlagOfAnIndicatorThatWasMarkedBadExplainsNoOutage`. The other three uses have no test of their own.

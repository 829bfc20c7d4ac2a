# Delayed reports shifted an outage in the report

Found by a tester (a model). After a `radio_delay` of 5.5 s, corrections moved two rightly logged outages by that delay.

**Cause.** An event was dated by its age at the sampling of its report, which omits the time in transit.

**Fix.** The date includes the age of the report, which the fastest earlier stamp bounds. If every stamp that a controller has received was delayed, the date is early by that delay.

**Test.** `TestDelayedReportsDoNotShiftAnOutage`.

# An outage of a segment with no sensor was dated from the radio's return

Found by a tester (a model) on real processes. Two segments lost supply in one trip during a radio outage, and the report gave them 22 s and 7 s.

**Cause.** A manual zone shared its sensor's record of ended outages, but not the start of an open one.

**Fix.** It shares both.

**Cost.** None.

**Test.** `TestSegmentWithNoSensorSharesTheStartOfItsOutage` in `internal/history`.

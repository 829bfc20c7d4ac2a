# A blown fuse raised no alarm if another lay further down the feeder

Found by a tester (a model). The lateral was dead, and `alarms` and `outages` were empty.

**Cause.** `findOnlyTrip` gives up with two candidates, and nothing else examined the passage.

**Fix.** The leader logs `may_have_tripped` for each switch that the indicators leave as a candidate. That raises `possible_trip`, and lists the segments behind it.
`mark open` then places the fault there. A single candidate is not inferred open: after one missed indicator, a live lateral would count as dead and as no load.

**Cost.** Such customers count as out only from the crew's `mark open`.

**Test.** `TestUnexplainedFaultCurrentListsTheFusesThatIndicatorsAllow` in `supervisor/execute`.

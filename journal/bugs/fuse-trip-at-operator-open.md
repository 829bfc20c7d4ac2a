# A fuse that blew just before an operator's open was not listed

- **Found by** a tester (a model), once. It repeats if the fuse blows 40 to 80 ms before a switch upstream opens.
- **Symptom.** After the release of the hold, the dead lateral was missing from the outages.
- **Cause.** Fault current raised a possible trip only if its switch stayed live for two sensing times. An earlier loss counted as the trip that had cleared it.
- **Fix.** Current that is sensed together with an outage that a person's open began, with no reported trip, is examined too (`estimate/unexplained.go`).
- **Cost.** If the open itself cut the current, an intact fuse can be listed as `possible_trip`. An open by a transfer or a retest in that instant is not covered.
- **Test.** `TestFuseTripAtOperatorOpenIsListed` in `internal/supervisor/execute`.

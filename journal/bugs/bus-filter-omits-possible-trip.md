# The outages of one bus omitted a possible trip

Found by `TestRandomCrewSequences`. `ListOutages` listed a segment behind a possibly blown fuse, but returned nothing when asked about its bus.

**Cause.** Those rows were added only with no filter.

**Fix.** The filter applies to them too.

**Test.** `TestUnexplainedFaultCurrentListsTheFusesThatIndicatorsAllow` in `internal/supervisor/execute`.

# After a takeover, one fuse kept healthy load dead until a patrol

Found by a tester (a model) on real processes. On an ordinary network of 12 feeders, a takeover that lost nothing stranded 37 segments.

**Cause.** Every outage needs a line test after a loss of entries, until the records refute a lost failed test. That proof wanted a record from each switch, even one with no controller, and a measured supply of each segment. No survey examined an ordinary lateral.

**Fix.** Only a controller makes a line test, so only controllers need records. The search crosses every other switch, whatever its record shows, since its marks may be lost. A segment with no controller is refuted with the segments to which closed switches join it.

**Cost.** A manual tie extends the search to the neighbouring feeder, whose controllers must then answer too. A fault that a crew connects by hand during the outage is unknown, as it is with no loss.

**Test.** `TestCompleteRecordsRefuteALostLineTestBesideSwitchesWithNoController` in `internal/supervisor/execute`.

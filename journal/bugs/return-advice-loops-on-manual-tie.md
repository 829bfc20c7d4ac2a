# A return to normal asked for itself without end

Found by a tester (a model), on real processes. A manual tie supplied the feeder, and nothing named it.

**Cause.** A tie that the request did not cover was taken to have closed after it. No request covers a manual tie.

**Fix.** The return stays pending. Its obstacle and the alarms name the tie, and the next action is its open.

**Cost.** None.

**Test.** `TestReturnNamesTheManualTieThatACrewMustOpen` in `internal/supervisor/execute/request`.

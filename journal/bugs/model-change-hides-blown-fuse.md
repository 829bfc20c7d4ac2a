# A model change just after a fuse blew suppressed its alarm

Found by a tester (a model). A lateral was added 2 s after a fuse blew on the same segment. No outage or alarm listed the dead lateral.

**Cause.** A possible trip is logged only after the other switches have had time to report. The change dropped the events that held the fault current before then.

**Fix.** A change that drops events is refused while such current on a changed feeder awaits examination.

**Cost.** The change must be repeated a few seconds later.

**Test.** `TestModelChangeWaitsForAPossibleTrip` in `internal/supervisor/execute`.

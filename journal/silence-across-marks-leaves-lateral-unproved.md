# Silence across both marks leaves a healthy lateral unproved

Found by a developer (a model), in variants of crew sequences. A nearby controller is silent from before the open mark of an unsensed lateral until after its closed mark. It returns with no passage, but the lateral stays `unproved` until a repair report.

**Cause.** The finding does not record which reports it lacks, so none can clear it.

**Open.** No fix was tried: the finding would have to store those controllers, and keep them when it is carried.

**Test.** `TestLateReportWithNoPassageClearsAMarkedLateral`, expected to fail, in `internal/supervisor/execute`.

# A late open mark reinstated no fault in a lateral whose sensor was silent

Found by a tester (a model) on real processes. A crew disconnected a faulted lateral and restored its supply side by hand. The late open mark listed the lateral only as `held`, and after an early closed mark automation could close onto it.

**Cause.** The survey cleared the segment's condition before `markLive` read it, so nothing logged that the supply was only assumed. It kept the condition only for a segment with no record at all.

**Fix.** Both use `Estimate.IsSensed`, which needs a switch in contact.

**Cost.** Such a lateral needs a repair report even if its fault was temporary.

**Test.** `TestLateOpenMarkReinstatesAFaultBesideASilentSensor` in `internal/supervisor/execute`.

# A supply that was only inferred ended a logged fault

Found by `TestRandomMarksKeepLoggedFaults`, which a model wrote after testers had found about a dozen siblings. In 89 of its first 2,000 seeds, an unrepaired fault left the outages. The commonest case needs no mark: a silent sectionalizer opens at a fault behind it, and a crew closes the breaker.

**Cause.** Any supply in the estimate ended a fault, unless one of several special rules forbade it. The estimate passes supply through closed marks, which may precede their closes, and through silent switches, which may have opened. The closed mark of a `possible_trip` fuse cleared its zone through the same switches.

**Fix.** The default is reversed. A logged fault keeps its segment dead until a controller in contact reports the supply, or the repair is reported (`hasUnrefutedFault`). When an inferred supply begins, a finding keeps the verdict against which closes are checked. It also does so if the zone of a suspect with no sensor comes into doubt. A fuse's mark clears nothing through a silent switch, or through one that was marked closed after an open.

A sensor behind unmoved manual switches still counts as a report, and a late open mark still reinstates that fault. Late reports of fault current may still clear a dead segment.

**Cost.** After a real close, such a segment stays listed until its controller or its repair is reported. Once the finding is logged, late reports no longer narrow the zone.

**Tests.** `TestInferredSupplyEndsNoLoggedFault`, `TestReportEndsAFaultThatAnInferredSupplyKept` and the random test, in `internal/supervisor/execute`.

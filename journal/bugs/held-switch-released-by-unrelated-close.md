# An unrelated close released a held switch

- **Found by** a tester (a model), on real processes at `6ad9d68`.
- **Symptom.** One operator opened a dead switch. Another opened and closed its neighbour, and automation then closed the first.
- **Cause.** The supply of a held segment released every switch on its boundary that an operator had opened, unless the far segment was held. A dead open holds no segment.
- **Fix.** The log says whether the open was under load. Only such a hold ends by supply, and only once both sides are live.
- **Cost.** A switch that was opened dead, or before the upgrade, needs a release or a close.
- **Test.** `TestUnrelatedCloseLeavesSwitchHeld` in `internal/supervisor/execute/holds_test.go`.

# An operator's open was backfed before its report

- **Found by** a tester (a model), on real processes at `6ad9d68`.
- **Symptom.** The neighbours reported the outage before the opened switch did, and a tie energized it.
- **Cause.** The hold needed the switch's own report of the loss.
- **Fix.** As in [manual-switch-open-not-held](manual-switch-open-not-held.md). A command also says that an operator asked for it, so an outage behind it waits for its result even beside a trip.
- **Cost.** That load stays dead while the controller is silent and nothing proves the position.
- **Test.** `TestOperatorOpenIsHeldBeforeItsReport` in `internal/supervisor/execute/holds_test.go`.

# An operator's open was backfed before its report

- **Found by** a tester (a model), on real processes at `6ad9d68`.
- **Symptom.** Switches further out reported the outage while the opened switch and its neighbours were silent, and a tie energized it.
- **Cause.** The hold needed the switch's own report of the loss.
- **Fix.** As in [manual-switch-open-not-held](manual-switch-open-not-held.md). A command also says that an operator asked for it, so an outage behind it waits for its result even beside a trip.
- **Cost.** That load stays dead while the controller is silent and nothing proves the position.
- **Test.** `TestOperatorOpenWithSilentNeighboursIsNotBackfed` and `TestOperatorOpenThatIsReportedWithItsCloseIsNotBackfed` in `internal/supervisor/execute/holds_test.go`.

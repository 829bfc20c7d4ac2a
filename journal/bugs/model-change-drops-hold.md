# A model change ended a hold

- **Found by** a tester (a model), on real processes at `6ad9d68`.
- **Symptom.** A lateral was added to a held segment, and automation then energized it.
- **Cause.** The change dropped the events from which the hold was derived.
- **Fix.** As in [hold-dropped-after-partial-resupply](hold-dropped-after-partial-resupply.md). Dropped events neither end a hold nor make an explained outage unexplained.
- **Cost.** None.
- **Test.** `TestHoldOutlastsDroppedEvents` in `internal/supervisor/execute/holds_test.go`, and `checkHold` in the truth monitor.

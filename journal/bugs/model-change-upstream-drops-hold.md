# A model change on the live side ended a hold

- **Found by** a tester (a model), on real processes.
- **Symptom.** An operator's open coincided with another feeder's sag. A lateral was added on the live side, and automation backfed the held segments.
- **Cause.** With the event of the open dropped, the sag passed for an unreported trip, which revoked the hold.
- **Fix.** As in [hold-dropped-after-partial-resupply](hold-dropped-after-partial-resupply.md). A sag also explains no outage whose supply no protective switch can have cut.
- **Cost.** None.
- **Test.** `TestSagOfAnotherFeederExplainsNoOpen` in `internal/supervisor/execute/holds_test.go`.

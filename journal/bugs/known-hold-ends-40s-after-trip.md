# A crew's hold ended after 41 s

- **Found by** a tester (a model), on real processes at `6ad9d68`.
- **Symptom.** A crew opened a breaker within 20 ms of a trip further out. The hold showed, vanished, and a plan backfed the segments.
- **Cause.** The hold was derived again from events that compaction had thinned.
- **Fix.** As in [hold-dropped-after-partial-resupply](hold-dropped-after-partial-resupply.md). A trip between a segment and the open proves its own order, since it needs a supply, so that segment is not held.
- **Cost.** An open within twice `sense_ms` after a trip may hold what the trip had already cut.
- **Test.** `TestOpenThatRacesTripStaysHeld` in `internal/supervisor/execute/holds_test.go`.

# An open by hand at a silent controller was backfed

- **Found by** a tester (a model), on real processes at `6ad9d68`.
- **Symptom.** The neighbours proved the switch open, and a tie energized the section.
- **Cause.** A sighting has no cause, so it held nothing.
- **Fix.** As in [manual-switch-open-not-held](manual-switch-open-not-held.md). The outage is `unproved` until the controller reports or an operator releases it.
- **Cost.** A trip of a silent switch that no closed switch sensed also waits.
- **Test.** `TestHandOpenOfSilentSwitchIsNotBackfed` and `TestReleaseEndsUnexplainedOutage` in `internal/supervisor/execute/holds_test.go`.

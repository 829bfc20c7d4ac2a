# A release crossed an open tie

- **Found by** a tester (a model), on real processes at `6ad9d68`.
- **Symptom.** Releasing one feeder's hold also released a separate job on its neighbour.
- **Cause.** The walk crossed every switch to a held segment.
- **Fix.** It crosses closed switches only, and keeps a switch whose far segment stays held. The printed effect comes from the same function.
- **Cost.** Each part of a divided outage needs its own release.
- **Test.** `TestReleaseCrossesNoOpenSwitch` in `internal/supervisor/execute/holds_test.go`.

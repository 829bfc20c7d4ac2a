# An open of a switch with no controller was backfed

- **Found by** a tester (a model), on real processes at `6ad9d68`.
- **Symptom.** A crew opened a manual switch, marked before or 5 s after, and a tie energized the section within 1.3 s.
- **Cause.** Only a mark between the open and the close held anything. Restoration never asked what had caused an outage.
- **Fix.** Automation restores an outage only once a sag, a passage, a trip or its own command explains it. Otherwise the outage is logged as unexplained. It becomes a hold with a mark, or once all controllers on both sides have reported past the loss.
- **Cost.** A live switch logs no sag, and its indicator may miss. So the loss of a fused lateral that only an open tie senses stays `unproved`, and needs a release. A mark dates no move, so such a lateral is also held if its switch is marked open after a trip.
- **Test.** `TestOpenOfManualSwitchIsHeld` and `TestTripCausesNoHold` in `internal/supervisor/execute/holds_test.go`.

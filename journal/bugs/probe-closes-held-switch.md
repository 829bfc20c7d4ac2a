# A probe closed a held switch

- **Found by** a tester (a model), on real processes at `6ad9d68`.
- **Symptom.** `outages probe` chose a switch that a crew had opened by hand.
- **Cause.** A probe had all the authority of an operator's close, although its request names no switch.
- **Fix.** Only a close that names the switch overrides its hold.
- **Cost.** Such a probe needs a release first.
- **Test.** `TestProbeSelectsNoHeldSwitch` in `internal/supervisor/execute/holds_test.go`.

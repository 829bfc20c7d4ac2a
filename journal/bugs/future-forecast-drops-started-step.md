# A forecast with only future steps dropped a step that had started

- **Found by** `fenmark fuzz`, seed 400009499.
- **Symptom.** The forecast rose while every replica was down. After their restart, an operator set a forecast whose first step lay in the future. A pickup then loaded a feeder to 9,981 of 9,680 kVA.
- **Cause.** Such a forecast keeps the scale in force until its first step. That scale was read by log time, which lags after a restart until a cabinet is heard.
- **Fix.** It keeps the highest scale from the step in force by log time to that by the wall clock (`term.BoundPresentScale`).
- **Cost.** A wall clock that runs ahead can keep a higher scale until the first step.
- **Test.** `TestRegressions/future-forecast-drops-started-step` in `internal/check/fuzz`.

# What the fuzzer's new load draws found

Found by the fuzzer. `fuzz` drew no capacitors, no load above the forecast and only one forecast. With them, 32,000 seeds showed four bugs in the new load model.
A fifth came from reading the code: a forecast with no present step could discard a rising step that had just begun.

**Cause.** Under the normal-state exception, a measured load replaced the forecast's, which with a capacitor is the worse one. With a capacitor, two loads give a meter
the same current, and the fit could choose the wrong one. Relief and restoration undid each other when the meters' 2% decided whether a load fits. Repeated commands to a stuck tie kept a feeder from being measured. Steps are logged late on purpose.

**Fix.** The exception checks both loads. The fit first finds the common factor that best explains all meters, for the feeder and for each pickup. A repeated relief within a minute adds 4% of the
load that shares the limit to the dropped segments, and each further one four times as much. A command to a stuck switch delays no measurement. The scale in force includes every step that may have begun.

**Cost.** A segment that is dropped twice within a minute needs that much more room, until it has supply or a new forecast discards the figure.

**Tests.** The regression cases `measured-load-hides-light-load-overload`, `capacitor-gives-two-loads-one-current`, `picked-up-capacitors-hide-excess-load`, `stuck-tie-prevents-measurement`, `relief-repeats-within-meter-tolerance` and
`relief-repeats-beside-capacitors` in `internal/check/fuzz`, and `TestStepThatHasJustBegunOutlastsANewForecast` in `internal/supervisor/execute`.

Three more were fixed later: [K27](k27-pickup-refused-beside-capacitors.md), [the relief margin](relief-margin-outlasts-spike.md) and [the silent breaker](silent-breaker-hides-overload.md).

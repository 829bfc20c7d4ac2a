# A feeder that might be part of a loop raised no overload alarm

Found by `fuzz`, with seed 400029945. A breaker trips while its radio is down, and a crew closes a tie into its feeder. The backup feeder then carries 6,346 kVA against a rating of 5,776 kVA, with no alarm.

**Cause.** The silent breaker may still be closed, so the backup feeder did not count as radial. Its review was skipped, since currents cannot be fitted to segments on a loop.

**Fix.** On such a feeder, the leader compares the breaker's own current with the feeder's rating, at the source's voltage. That needs no load flow.

**Limits.** The alarm starts no relief, since the direction of supply is unknown. The ratings of sources, lines and switches, and the voltage limit, are still checked only on a radial feeder.

**Test.** `TestRegressions/overload-on-possible-loop` in `internal/check/fuzz`.

# A breaker that reclosed in silence raised no overload

The fuzzer found it, in seed 610000413 of `--ordinary --practices --with fuses,tags,reclosing` at `4c6a9934`.

**How it showed.** A breaker's controller stopped in a dead time, and a later shot held. The cold load took the feeder 5% above its rating, with no alarm.

**Cause.** The breaker stayed recorded as open and in doubt, and a feeder with an open breaker was not checked.

**Fix.** If its first segment is live with no other recorded supply, the feeder is checked against the forecast, and raises `overload_forecast`. No load is moved.

**Cost.** One load flow at each review of such a feeder, until its breaker reports.

**Test.** The case `unreported-reclose-hides-overload`.

# A short radio outage left a segment's measured load too low

Found by a tester (a model). A later pickup overloaded the backup.

**Cause.** With one meter silent, its segment's excess was spread over the neighbours. The meter returned with its earlier current, which started no
new measurement.

**Fix.** A figure is not lowered while a meter is missing between the two that measure it, and a feeder with a missing meter is measured again every 5
s.

**Tests.** `TestRadioOutageKeepsMeasuredLoad` in `internal/supervisor/execute`.

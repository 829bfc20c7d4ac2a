# Two live segments were shown as dead for 2 s

Found by a tester's (a model's) record check. A recloser tripped while its substation's controllers were paused, 5 s after another outage.
Only controllers of other substations reported the loss, so the estimate extended it past the recloser, to live segments.

**Cause.** `unknown` meant only that no controller had reported for 5 s. The paused ones had, and their readings said live.

**Fix.** In `GetFeeder` and `ListOutages`, a segment is `unknown` unless a reading of the last 5 s agrees with its logged supply.

**Cost.** A real outage is `unknown` until one of its own controllers reports it. The overview's totals still count an inferred outage.

**Test.** `TestInferredOutageIsListedAsUnknown` in `internal/supervisor/execute`.

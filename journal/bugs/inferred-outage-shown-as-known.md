# Two live segments were shown as dead for 2 s

Found by a tester's (a model's) record check. A recloser tripped while its substation's controllers were paused, 5 s after another outage.
Only controllers of other substations reported the loss, so the estimate extended it past the recloser, to live segments.

**Cause.** `unknown` meant only that no controller had reported for 5 s. The paused ones had, and their readings said live.

**Fix.** In `GetFeeder` and `ListOutages`, a segment is `unknown` unless a reading of the last 5 s agrees with its logged supply.

**Cost.** A real outage is `unknown` until one of its own controllers reports it.

**Totals.** The overview counts an inferred outage, since it is the best estimate, but the console showed that total as a lower bound. It now gives the part that no controller confirms (`customers_inferred`), once they count as silent.

**Tests.** `TestInferredOutageIsListedAsUnknown` in `internal/supervisor/execute`, and `TestOverviewSeparatesOutagesThatNoControllerConfirms` in `internal/console`.

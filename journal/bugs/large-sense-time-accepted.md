# Settings that cannot work were accepted

Found by a tester (a model), with a `sense_ms` of 5,000. Each row is one simulated fault on 6 generated feeders.

| setting | result | now |
| --- | --- | --- |
| `sense_ms` 1,000, 1,500, 2,000, 3,000, 4,900 | 0%, 0.9%, 6.2%, 31% and 100% of states unknown | Refused above 1,500, in a scenario, a replica's settings, `init` and a controller |
| `radio.loss` 1 | The cluster is never ready. | Refused. 0.9 failed too, but by chance, so it is accepted. |
| `uplink_ms` of 1,000 and 1,500, with a p99 20% higher | Restored in 2.5 s; never restored | Refused if 99% of the delays exceed half of the command lifetime |
| `collector_kbit_s` 1 and 3 | Restored, with 82% and 31% of states unknown | Accepted. A replica's settings now have the scenario's minimum of 1. |
| `trip_ms`, `open_ms`, `close_ms` up to 30,000 | Restored, as late as the equipment requires | Accepted |

**Tests.** `TestSettingThatCannotWorkIsRefusedByName` in `internal/runfile/scenario`.

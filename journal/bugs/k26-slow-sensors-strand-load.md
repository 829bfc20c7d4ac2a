# With slow sensors, a healthy segment stayed dead

Found by randomized simulation, with `sense_ms` 200 and `open_ms` 10.

| Regression case | Cause | Fix |
| --- | --- | --- |
| `slow-sensors-after-failed-test` | The open that divided a failed test's segments followed it within the sensors' delay. The test may then have reached only the near part, so a test of that part counted as a repeat. | The test's record lists the epochs of the opens that were released after it. |
| `slow-sensors-after-unknown-supply` | A close by hand ended an outage within the sensors' delay. The breaker sensed its trip after the return of voltage, so the trip counted for the next loss, where no current left the segment. | A switch whose other side kept its voltage at a loss was open then. Its trip belongs to that loss, and to no later one. |

**Cost.** A poll of a switch that reports a trip with no passage after a brief supply.

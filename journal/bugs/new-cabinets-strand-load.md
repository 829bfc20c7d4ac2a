# Four ways in which new cabinets left healthy load dead

Found by playing three regression cases under 25 seeds and both conditions. They failed 6 of 153 runs.

| cause | fix | why it is safe | case |
| --- | --- | --- | --- |
| A source's bus had outage number 0 in every new record, so the events of a loss that preceded the first status were dropped. The outage stayed unexplained. | The bus continues the numbers of the replaced record, as every other segment does. | Only the cabinet's own events are added. | `new-breaker-record-begins-in-loss` |
| A record began between the losses of a closed switch's two sides. One side's outage crossed that switch, and the other's did not. | `findSimultaneousPhase` follows the same match in both directions. | The switch itself read both sides within one sensing time. | `new-record-begins-between-two-sides` |
| A switch counted as closed only from the arrival of its last event. That report had released the close whose test it was to precede, so the test's extent was unknown. | It counts from the first event of that gap-free closed run. | Those events show it closed throughout. | `close-released-by-last-report-of-cabinet` |
| Every loss of a replaced record counted as unsettled, so an old trip put a cleared segment in the zone of a fault. | The count across silent switches skips the outage that was logged before the segment's last proof. | That count can only raise a verdict, and already skipped such losses in a present record. The segment's own count is unchanged. | `replaced-record-recounts-settled-trip` |

**Open.** If a breaker's first event holds the loss of both sides, its record has no loss at all (`new-cabinet-leaves-source-outage-unexplained`, once in about 100 runs, with `sense_ms` 0).
An initial state could be derived from its loss counts. That was not built, since a cabinet that starts dead may give the same event.

**Cost.** None was seen.

**Tests.** Each case of the table fails in `TestRegressions` without its fix.

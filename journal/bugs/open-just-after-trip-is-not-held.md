# An unmarked open just after a trip is not held

Open. The fuzzer found it, in seed 81002802 of `--ordinary --practices --with crews,orders,live-line-tags` at `24ebe467`.

**How it shows.** A crew closes a manual tie with no mark. A temporary fault trips one breaker of that loop and clears, so the tie carries the load. The crew opens it 90 ms later, again with no mark, and automation restores that load.
5 of 8 seeds fail. With the open 153 ms or more after the trip, none does. `sense_ms` is 60.

**Cause.** The trip, or its sag, explains a loss that follows it so soon. The tie is recorded as open, so it is no border of that outage.

**Two histories give the same readings.** A switch senses its contacts and its voltage each up to `sense_ms` late. So a trip with the tie open can report its loss up to `sense_ms` after its open, and a crew's open within that time can give exactly those events.
The plant sends no fault current through the second source, and the neighbour's controllers recorded no event. No rule can hold the second history and restore the first. Only a longer gap in the breaker's record tells them apart.

**Attempts,** both in `judgeSecondSupply`. The table counts the seeds from 1 to 16 with a `forbidden_move`, by the delay from the trip to the open.

| Rule | 10 ms | 50 ms | 90 ms | 130 ms |
| --- | --- | --- | --- | --- |
| None | 16 | 16 | 13 | 0 |
| Await the controllers beyond the tie, and hold if fault current entered their zone | | | 13 | |
| Hold beside an unmarked manual tie if the loss follows the trip by more than the group window | 16 | 14 | 8 | |

The first found no such current, and delayed the close by 2.1 s in seed 1. The second leaves most failures, and would also hold an ordinary trip whose voltage decays slowly, or a loop that a second trip ended. Neither is kept.

**Test.** The case `open-just-after-trip-is-not-held`, which is expected to fail.

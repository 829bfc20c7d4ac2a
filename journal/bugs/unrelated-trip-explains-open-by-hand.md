# An unrelated trip explained an outage that a person had begun

Found by `fuzz --devices dnp3 --ordinary --practices --with voltage-collapse`. In both seeds, automation then supplied what a crew had de-energized.

**Seed 54000133.** A new cabinet left one segment's loss with no time. The outage that was collected from there held both a trip and an open by hand 6 s later, and was then reused for the segments of that open.
An outage that starts at a loss with no event no longer stands for a loss that has one. Those segments collect their own.

**Seed 54000185.** A crew opened a breaker, and the majority was lost. A fault on the next feeder and a closed mark of the tie between them were then logged together. Log time had stood still,
so nothing ordered that fault after the loss, 3.6 s earlier, and it counted as the cause. If a closed mark follows the logging of an unexplained outage, a fault now explains that outage only if it is proved to be as early.

| rule for the second | unsafe runs |
| --- | --- |
| None | 8 of 16 |
| Wait until each switch has answered the new leader | 9 of 16: the proof also needs those answers in one order |
| Demand the proof, if the tie leads to a dead segment | 5 of 16: the current on the way to the source explained the loss instead |
| Demand it for any such mark | 0 of 24 |

The whole seed still failed, with the breaker unreported and a fault that passed that proof. So no fault explains such an outage while a switch of it is only inferred to be open, or was opened by hand at an unknown time.

**Cost.** An outage that only a late closed mark connects to its trip may need a release.

**Tests.** The cases `closed-mark-joins-open-by-hand-to-later-trip` and `new-cabinet-joins-open-by-hand-to-old-trip`. The second failed in only 1 of 16 runs before, and in none after.

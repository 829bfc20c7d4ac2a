# A `start` switch opens in the first dead time of a recloser that has lost its supply

A tester, which is a model, found it with `fuzz --seed 912000322 --seeds 1 --ordinary --practices --with crews`. Seeds 52000434 and 5800070 of `--ordinary --practices` show it too.

1. While the replicas hear no controller, the recloser `f4-s3` trips for a fault behind `f4-s5`. Its first dead time is 5.2 s.
2. The breaker locks out for a second fault nearer the source, and the grants isolate that fault.
3. The radio returns. The leader releases the open of `f4-s5` 87 ms before the recloser's first report arrives, and it begins 0.49 s before the end of that dead time.

**Cause.** `findLockout` awaits an unreported trip only of a switch that may have supply. Here the recloser has none, and it locks out with no shot.
No current passes the opening switch, but the rule for a first dead time has no such exception.

In seed 5800070 the recloser was silent, and a tie that was closed with no mark supplied it.

**Fix.** `mayDeadRecloserHideTrip` holds the open of a dead `start` switch until each closed recloser of its dead section has reported the loss in full, and polls it. A silent one holds it for one sequence, but only if fault current began the outage and no reported trip ended the last supply. It counts with a live far side too, since a tie may supply it.

**Cost.** One round trip, where the open follows the trip at once. None of 600 ordinary seeds gained a late isolation. The wait is not in `FindAwaitedLockout`, which would delay every other move too.

**Test.** The cases `start-open-behind-unsupplied-recloser` and `start-open-after-trip-and-source-loss`, which failed in 2 and 4 of 11 runs, and `start-open-beside-silent-backfed-recloser`, which failed in 13 of 13. In it, a crew closes a tie onto the fault after the breaker's lockout.

**Open.** In `grant-opens-beside-backfed-recloser`, the switch's own grant begins that open, in 2 of 21 runs. That is the known issue `voltage-returns-during-grant-open`.

# A `start` switch opens in the first dead time of a recloser that has lost its supply

Open. A tester, which is a model, found it with `fuzz --seed 912000322 --seeds 1 --ordinary --practices --with crews`. It also fails at `8cbb2449`.

1. While the replicas hear no controller, the recloser `f4-s3` trips for a fault behind `f4-s5`. Its first dead time is 5.2 s.
2. The breaker locks out for a second fault nearer the source, and the grants isolate that fault.
3. The radio returns. The leader releases the open of `f4-s5` 87 ms before the recloser's first report arrives, and it begins 0.49 s before the end of that dead time.

**Cause.** `findLockout` awaits an unreported trip only of a switch that may have supply. Here the recloser has none, and it locks out with no shot.
No current passes the opening switch, but the rule for a first dead time has no such exception.

**Not fixed.** Waiting for the report of every dead recloser would delay ordinary isolations, since reports of a mere loss of voltage are deferred. That cost is not measured.

**Test.** The case `start-open-behind-unsupplied-recloser`, which is expected to fail.

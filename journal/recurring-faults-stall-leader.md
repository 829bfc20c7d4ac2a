# Recurring faults stalled every leader

Found by a tester (a model). After 100 faults on each feeder, a turn took seconds.

**Cause.** Nothing was compacted until 20 quiet seconds, and each estimate judged every earlier loss.

**Fix.** A switch with over 32 events keeps its latest 12 and those of a present outage. The estimate skips the losses before a repaired one.

**Cost.** None.

**Test.** `TestCompactionBoundsTheEventsOfABusySwitch` in `supervisor/execute`.

**Open.** It shows again at `7145c3b`, on an idle machine too. With a fault and a repair each second on 12 feeders, turns reached 635 ms, with two elections within 90 s.
In one profile of a simulation, the leader's work was 18% above that at `7261083`, most of the increase in `getMatchedSegment`. No fix was tried, and no test bounds that work.

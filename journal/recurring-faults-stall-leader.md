# Recurring faults stalled every leader

Found by a tester (a model). After 100 faults on each feeder, a turn took seconds.

**Cause.** Nothing was compacted until 20 quiet seconds, and each estimate judged every earlier loss.

**Fix.** A switch with over 32 events keeps its latest 12 and those of a present outage. The estimate skips the losses before a repaired one.

**Cost.** None.

**Test.** `TestCompactionBoundsTheEventsOfABusySwitch` in `supervisor/execute`.

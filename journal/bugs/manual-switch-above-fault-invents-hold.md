# A fault below an untouched manual switch became a hold

**Found by** a tester (a model), on real processes, before any release had it. About a minute after the part above the fault was restored, the segments that were still dead were held as if a person had opened a switch. A later pickup never came.

**Cause.** The fix for [an open just after a loop's trips](open-by-hand-just-after-loop-trips.md) took a manual switch as opened if the outage had no member beyond it. That is also so once the restored side's events are compacted.

**Fix.** The records beyond the switch must reach back to the loss, by the test that the other rules of origin use.

**Cost.** None was seen. The earlier case passes 30 seeds under both conditions.

**Test.** The case `manual-switch-above-fault-invents-hold`.

# A restart after a restore let late witnesses pass with no stop

**Found by** a tester (a model), on real processes. After a restore and its resume, the replicas restarted. Controllers that had witnessed a lost tag then returned, and closing went on.

**Cause.** A resume covers the losses that controllers report in the first 10 s after a restore. The leader took any term that had logged an unproved election for the first one.

**Fix.** Only a term that begins on the restored state has those 10 s. No close is newly permitted.

**Cost.** None.

**Test.** `TestLateWitnessesOfALostTagStopClosing/restart_after_a_restore` in `deploy`.

# A return to normal left switches off normal, with no notice

**Causes.**

1. The scope followed ties. It missed a transfer whose pickup never happened, or that no tie led to any more.
2. A switch that moved after the request lost its cover, as when a hold or a stop ended and restoration closed a tie. The return then ended as if it were done.
3. A return whose plan was cancelled after its open was withdrawn in silence.

**Fix.** A feeder's record lists the feeders whose load was moved for its faults and outages, and its return covers them. A return stays pending while automation has left one of its feeder's switches open, and each pending return states its obstacle.
The alarm `off_normal` names any feeder on which automation has left a switch open that no return covers.

**Result.** In 40 simulated storms of 10 faults on 30 feeders, each repaired with a return, 6 ended off normal before and 2 after. In both, a transfer ended after the request, and promise 8 lets a return move only what was off normal then. The alarm covers that.

**Cancelled returns with no failure.** A tester saw those on a busy machine. They reproduce with a silence of 0.4 s between the open and the close, which a starved controller causes. The tie then takes the customers back at once.
Waiting 1.5 s for the controller was tried, and changed nothing, since restoration does not wait. Making it wait would lengthen every real failure, so the cancellation stays, with the alarm.

**Empty cancelled plans.** They reproduce after a model change beside a silent controller. The new leader plans a step before it has found the controller silent, and withdraws it unreleased. That record is true, and nothing moves.
Delaying every plan until its controllers have answered would slow each failover, so it stays. [Retries](../retry-backoff.md) made such a plan in each round, and no longer do.

**Tests.** `internal/supervisor/execute/offnormal_test.go`, and `TestRestartAndRenamingAddNoPlanWhileControllersAnswer`.

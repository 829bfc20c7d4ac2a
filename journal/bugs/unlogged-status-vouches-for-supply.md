# After a restore, dead segments were missing from the outages, and live ones were listed as dead

**Found by** a tester (a model), on real processes. For 4 to 7 s after a restore in a large outage, `ListOutages` omitted up to 17% of the dead segments.

**Cause.** A controller counted as a sensor from its first status on, but the supply came from the log. After a restore, the leader must first ask for the events that the earlier cluster
had acknowledged. Meanwhile the controller vouched for the backup's supply, although its status said the opposite. On an idle leader that lasted 140 to 220 ms for each controller.

**Fix.** A controller is no sensor while its status is ahead of the log and contradicts the logged supply of a side. The zone is then `unknown`, unless another controller senses it.
That covers every answer of the API that has a supply.

**Cost.** A follower's answer can be `unknown` between a report and its commit.

**Not covered.** The console's own survey follows the log and the silent controllers, so it can lag by that time. The run on real processes was not repeated.

**Tests.** `TestListAfterARestoreOmitsNoDeadSegment` and `TestListAfterARestoreShowsNoLiveSegmentAsDead` in `internal/supervisor/execute`.

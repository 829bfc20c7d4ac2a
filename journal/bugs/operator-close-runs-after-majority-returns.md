# An operator's close ran 41 s late, when the majority returned

Found by a tester (a model). A close to a silent controller was accepted just before two replicas were killed. A second find,
`operator-close-retried-during-slow-disks`, has the same cause by the code; it was not run again.

**Cause.** Only a released command expired, and each release began a new period. A waiting step had no deadline, and log time stops while there is no
leader.

**Fix.** The leader that accepts a request keeps one deadline for it, and releases nothing after that. Any other leader fails the waiting step.

**Cost.** A request that meets an election or a model change must be repeated.

**Tests.** `TestNewLeaderFailsAWaitingOperatorClose` in `internal/supervisor/execute`.

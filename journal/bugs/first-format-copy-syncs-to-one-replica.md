# After an upgrade, an older copy revived a token through a single replica

Found by a tester (a model) on real processes. Release `6ad9d68` had staged changes in an older copy of the cluster directory, which raised its version above a revocation. `admin sync` delivered it while one replica ran.

**Cause.** Manifests of the first format are ordered only by their versions. The command demanded descent by digest, but only if a majority answered.

**Fix.** The replica demands that itself, of every manifest from an administrator. Only a peer's manifest may follow by its version alone.

**Cost.** None.

**Test.** `TestReplicaTakesAHigherVersionOfTheFirstFormatOnlyFromAPeer` in `internal/cluster`.

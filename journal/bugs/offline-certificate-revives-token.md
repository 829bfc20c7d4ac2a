# `rotate-certificate --offline` from an older cluster directory revived a revoked token

Found by a tester (a model). Run for two stopped replicas from a copy of `cluster/` that predated a revocation, it gave a majority a manifest that accepted the token again.

**Cause.** The command wrote the directory's manifest over the replica's without reading it.

**Fix.** It builds on the manifests of the replicas that answer, and on the one in the output directory. If that one has diverged or is damaged, the command refuses and changes nothing.
With no replica running and an empty output directory there is nothing to compare with, so the docs say to copy the replica's manifest there first.

**Sibling.** Manifests of format 1 list no ancestors. Two changes that `6ad9d68` had staged in an older copy outnumbered the replicas' manifest, and `admin sync` delivered them.
A directory must now prove by digest that it descends from the manifest in force.

**Cost.** The command waits for replicas that do not answer. A change that `6ad9d68` staged and never delivered needs `admin sync --discard-staged`, and must be repeated.

**Tests.** `TestOfflineCertificateFromOlderDirectoryRevivesNoToken` and `TestStagedChangeOfTheFirstFormatIsNotDelivered`.

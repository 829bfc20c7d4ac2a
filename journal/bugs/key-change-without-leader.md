# A key change with no leader never reissued the grants

**Found by** a tester (a model), on real processes. After `key revoke` with no majority and `admin sync`, the cluster was ready, but the neighbours of the replaced controller kept the revoked peer key, and no switch isolated a fault there.

**Cause.** A flag in one process's memory recorded the change. It was cleared whether or not that replica led.

**Fix.** The log holds the digest of the keyring behind the grants. At each step the leader compares it with its own, and reissues every grant if they differ. It builds no grant until that entry commits, so one version never has two sets of keys, and it is not ready until then.

**Cost.** Every grant is reissued once after the upgrade. A leader that has yet to learn a new manifest reissues them with the earlier keys, and again when it learns it.

**Test.** `TestKeyChangeWithNoLeaderReissuesGrants`.

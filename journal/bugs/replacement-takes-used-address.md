# `replace-replica --address` accepted another replica's address

Found by a tester (a model). The manifest then named one address twice.

**Cause.** Nothing compared the new address with the others.

**Fix.** The command refuses it.

**Tests.** `TestReplacementCannotTakeAnotherReplicasAddress` in `internal/cluster`.

# The key commands use the stale model of an older cluster directory

Found by a tester (a model) on real processes. The docs say that the credential commands also work from an older copy of `cluster/`.

**Steps, and what was seen.** Copy `cluster/`, and change the model from the original.

- Remove a switch, and add it again, which gives it a new address. `admin key revoke SWITCH --dir COPY` succeeds, and revokes the earlier address. `admin provision` still lists the switch's key as valid.
- During a rotation, add a switch. `admin key retire --dir COPY` succeeds without `--force`, although its controller has not used the new keys. From the original, it is refused.

**Likely cause.** The commands reconcile the manifest with the replicas, but read the model with `LoadModel`. By the code, `provision` and `key list` omit the added controllers too,
and a `ChangeModel` through the API leaves even the original stale.

**Open.** `TestOlderCopyRevokesTheAddressInForce`.

# After a new `init`, local isolation was off while the cluster was ready

**Found by** a tester (a model), on real processes, in two variants: with the earlier cluster's state files, and with only its revocation left in each switch's register.

**Cause.** Grant versions are log indexes, and a higher one won, whichever cluster had issued it. No status carried the register.

**Fix.** A state file now names its cluster (old-cluster-grant-defeats-tag.md). The register is one number in the switch, and cannot. A status reports it, and the leader sends a grant that names the version to replace. Three conditions keep that from undoing a true revocation:

- The leader has committed an entry that it proposed after the report, so no later leader issued that version.
- The grant names the controller's boot, and its message has the newest witness, so it is not a delayed one.
- No entries are known to be lost, since the version may then stand for a lost tag.

A tag is also no longer confirmed by a grant version above the committed one.

**Cost.** A new cluster on such switches is ready up to one log-time entry (5 s) and two heartbeats later.

**Tests.** `TestGrantReplacesInhibitOfEarlierCluster`, `TestOnlyCurrentMessageReplacesHigherGrantVersion`.

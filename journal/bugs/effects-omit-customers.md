# Two effects counted too few customers

Found by a tester (a model). A release counted 95 customers where 476 were energized. An open mark said "drops no customers" after its open had dropped 273.

**Cause.** A lateral has no hold of its own, and the release counted only held segments. The mark used the text of a command, which leaves out what is already dead.

**Fix.** The release also counts the dead segments that closed switches join to the held ones. The mark counts all that its open separates from the source.

The completion of an order and a tag's `--open-fuse` counted no customers at all. Each now names the load that its positions leave with no source (`TestCompletionAndAttestationCountTheLoadThatTheyCutOff`).

**Test.** `TestHoldReleaseCountsTheLaterals`, `TestOpenMarkCountsTheLoadThatItsOpenHasDropped`.

**Cost.** The fixes here change answers, and no switching. Their cost in time was not measured apart.

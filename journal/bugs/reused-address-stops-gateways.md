# A removed replica's address, given to another, stopped the gateways

Found by a tester (a model) on real processes. The printed list had the address twice, which a gateway refuses.

**Cause.** The list keeps each removed replica's address, since its order gives the indexes.

**Fix.** The list has `-` for a removed replica whose address another has, and the gateway accepts that. A refusal would not have mended existing manifests, and would delay a restore onto those machines.

**Cost.** Such a list needs a gateway of this release.

**Test.** `TestTakeoverFollowsAnInterruptedReversalOfAChange` in `deploy`.

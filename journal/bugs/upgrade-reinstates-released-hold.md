# The upgrade held a segment again whose hold had been released

Found by a tester (a model). Under release `6ad9d68`, an operator released a hold while a tag kept the segment dead. After the upgrade it was held again.

**Cause.** The upgrade left the outage's origin open, so the new leader derived the hold again from the retained events.

**Fix.** In format 2, only a release cleared `held` and left `held_by_open` set. The upgrade reads that pair as a release at the entry's time, which the later records of that outage keep.

**Not fixed.** The old leader cleared the second flag soon afterwards. If it compacted its log since, the segment's record no longer shows the release, and the operator must repeat it.

**Cost.** That release also passed through open switches, which today's does not. It named those segments, and they stay released.

**Test.** `TestUpgradeKeepsOnlyARealRelease`.

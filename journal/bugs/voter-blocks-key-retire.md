# The voter kept `key retire` refused

Found by a tester (a model) on real processes. `key list` counted controllers on a generation that all had left.

**Cause.** The voter gets statuses only while it recovers, and reported their generations for ever.

**Fix.** The voter reports none.

**Cost.** None.

**Test.** `TestVoterCountsNoFieldKey` in `deploy`.

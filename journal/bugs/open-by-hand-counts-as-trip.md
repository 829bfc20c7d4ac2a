# A person's outage counted as a trip or a lost source, and was backfed

Found by `fuzz --ordinary --practices`, in seed 20282158 and in 12 of about 1,000 seeds with `--devices dnp3`.

**Cause.** An adapter adds a sag to every loss, and a sag explained an outage. A loss under a latched flag began a new cabinet, which dropped the cause of the open.
An open mark of a tie that backfed a lost source imposed no hold. Nor did an operator's open that expired because the recloser had locked out.
New cabinets also left an outage with no earliest time, so the current of an earlier fault explained it.

**Fix.** Only a measured sign explains an outage, a new cabinet keeps a trip or an open by hand as its cause, and both of those opens hold their outage. Each reported loss must agree with the current.

**Cost.** Over DNP3, an outage with no flag and no reported trip waits for a release.

**Tests.** The cases `earlier-fault-explains-open-by-hand`, `hand-open-of-recloser-beside-dnp3-devices`, `hand-open-under-latched-flag`, `open-mark-ends-backfeed-of-lost-source` and `operator-open-outlasted-by-lockout`.

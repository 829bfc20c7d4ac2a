# A tag listed an attestation that a later mark had ended

A tester (a model) noted it as a lead.

**Cause.** The end was derived from the time of the mark's sighting. The list ignored that time, and compaction drops
the sighting, which by reading revived the attestation.

**Fix.** The mark removes the switch from the tag.

**Cost.** A mark reads the list of tags once.

**Test.** `TestLaterMarkRemovesAnAttestationFromItsTag` in `internal/supervisor/execute/request`.

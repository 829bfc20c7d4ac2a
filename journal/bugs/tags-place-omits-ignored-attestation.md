# `tags place` dropped the warning that an attestation was ignored

Found by two testers (models), on real processes.

**Cause.** The command replaced all effects of the write once the tag was confirmed.

**Fix.** It keeps those on the attestation.

**Cost.** None.

**Test.** `TestEffectsOfAnAttestationCanBeSelected` in `internal/supervisor/execute/request`.

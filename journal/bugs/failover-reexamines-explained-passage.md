# A failover makes cleared segments suspect behind a marked fuse

Found by `fuzz`, with seed 500001258. A fuse blows, its trip is inferred, and the indicators behind it locate the fault. A crew closes and opens the dead fuse, with both marks. After a failover, two cleared segments need a repair report.

**Cause.** A new leader examines every logged passage again. The marks had replaced the inferred trip that explained this one, so the fuse's whole zone became suspect.

**Fix.** `listMarkedZone` omits a segment that a final finding clears at the loss of that passage, if its own controllers have reported in full that the current left it or never entered it.
Any other dead segment of the zone still becomes suspect at the failover, which errs to the safe side. Avoiding that would need a stored record of the examined passages.

**Test.** The regression case of this name.

**Cost.** None is known.

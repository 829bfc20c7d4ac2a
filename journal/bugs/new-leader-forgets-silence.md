# A new leader took silent controllers for sensors in contact

Found by the [comparison with a successor](../successor-check.md), in seeds 53000045 and 53000094 of `--ordinary --practices` and the default seeds 53100018 and 53100149. A new leader cleared segments that were `in_zone` or `unproved`, removed the assumed failed tests of a silent recloser, and suspended a hold. In one seed it released a close.

**Causes.**

1. Silence was in memory. Every controller began a term in contact, with a status from before its outage, and the first step logged what followed from that.
2. The new leader resolved the assumed shots of a recloser by its last status, which preceded them.

**Fix.** `Switch.silent` logs the silence of each controller that a verdict reads, or that borders a dead segment. A new leader starts it as silent, and polls it in the first sweep. Only a status of a controller in contact resolves assumed shots.

**Cost.** One switch record for each such change of silence. A controller that returned during the election stays silent for one more round trip. Older data has no such record, so its first leader behaves as before.

**Test.** `TestNewLeaderKeepsWhatSilenceRestricts`.

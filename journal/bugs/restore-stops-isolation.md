# After a restore, no fault was isolated and no switch could be opened

Found by a tester (a model) on real processes. It came from the rule that a switch does not move while [its tag may be lost](known-old-disk-tag-and-hold.md).

**Cause.** Any grant newer than the backup counted as a possible tag, so one change of mode froze every switch.

**Fix.** A tag is confirmed only after its controller holds a grant that forbids isolation. The controller now reports whether its grant allows isolation, and such a switch stays free.
A switch whose lost grant forbids it for another reason, such as a mode, still waits for `closing resume`. The refusal says how to resume without releasing automatic closes.

**Cost.** One flag in a status, sent only when the grant asks for it. A controller of an earlier release does not send it.

**Test.** `TestFaultIsIsolatedAfterARestoreThatLostOnlyGrants`.

# A new cabinet erased the failed shots of a recloser

Found by `fuzz --ordinary --practices`, as wrong extents of failed tests.

**Cause.** A recloser that was replaced in a dead time, or before its outage was logged, got no assumed test. One that did got the present positions as its extent.
The monitor also compared a logged shot with the most similar real shot of any time, even of an outage that had ended.

**Fix.** Both paths log the same test as for a silent recloser, and a test stops at a segment that was live at the time. The monitor matches a reported shot by its cabinet time.

**Tests.** `TestRecloserReplacedInItsDeadTimeMayHaveFailedAShot`, and the cases `new-cabinet-narrows-assumed-shots`, `silent-lockout-after-failed-shots`, `early-open-mark-between-shots` and `early-tie-mark-extends-failed-shot`.

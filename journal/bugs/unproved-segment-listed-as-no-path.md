# An unproved segment beside an operable tie is listed as `no_path`

A tester, which is a model, found it on the real programs.

**How it shows.** A crew opens a switch with no indicator above a recloser with no controller, a fault follows upstream, and the operator releases the hold. The load beyond stays dead as `no_path`, with the advice to repair the fault. It needs a patrol.

**Cause.** The segment behind the recloser is unproved, and the planner asks for no line test of one that is safe from some side. The estimator then refuses the tie's close, and the planner takes that tie for inoperable.

**Fix.** `explainArea` replaces `no_path` if such a close into an unproved segment of the dead section was refused. That segment is `unproved` and the others are `untestable`, for which the next action is the patrol.

**Cost.** One walk of the dead section for each such explanation. No plan changes.

**Test.** `TestSegmentBehindAPossibleUnseenTripIsListedAsUnproved`, which failed without the fix.

# A crew's tie exposed a tag to a reclose

Found by the fuzzer, with seed 41900207 over DNP3 and seed 730000292, and listed as unavoidable until a reviewer (a
model) disputed that.

**Cause.** The reclosers beyond a tie were blocked only after the report of its close. That takes a second, and for a
tie with no controller it is a mark, at any later time.

**Fix.** While a tag has supply, it also blocks the reclosers on each path through a manual tie of its feeder. A
live-line tag does the same for the ties with controllers, but waits for no block there that cannot be had.

**Cost.** The neighbouring feeders lock out on a temporary fault for as long as a live-line tag stands. A
do-not-energize tag gives those blocks up once it is de-energized. A silent recloser beyond a manual tie delays the
confirmation.

**Failed attempt.** Blocking only beyond manual ties, and only for live-line tags, left both seeds failing.

**Test.** `TestLiveLineTagBlocksTheReclosersBeyondEachTie` and `TestTagBlocksBeyondAManualTieOnlyWhileItHasSupply` in
`internal/supervisor/execute/request`.

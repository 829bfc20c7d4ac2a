# A crew's tie exposed a live-line tag to a reclose

Found by the fuzzer, and listed as unavoidable until a reviewer (a model) disputed that.

**Cause.** The reclosers beyond a tie were blocked only after the report of its close, which for a tie with no
controller is a mark, at any later time.

**Fix.** A live-line tag also blocks the reclosers beyond each open switch with no controller that borders the segments
joined to it.

**Cost.** Those neighbours lock out on a temporary fault while the tag stands, and a silent one delays its confirmation.
A tie with a controller that is closed by hand with no order still takes a report and a command.

**Test.** `TestLiveLineTagBlocksTheReclosersBeyondAManualTie` in `internal/supervisor/execute/request`.

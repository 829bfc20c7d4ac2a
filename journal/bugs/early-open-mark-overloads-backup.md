# A close after an early open mark overloaded a feeder, or could energize a fault

Found by the fuzzer, and listed as unavoidable until a reviewer (a model) disputed that. A pickup overloaded a feeder by
up to 26%.

**Cause.** An open mark counted as a fact. Admission added the load behind it only while a controller sensed voltage
there.

**Fix.** The mark leaves both positions possible until a reading or a person proves it.
[possible-positions.md](../possible-positions.md) has the design.

**Cost.** Load that is safe only with the switch open waits for `outages release-hold`. Eight unit tests needed that
step in their set-up.

**Test.** The regression case `early-fuse-mark-overloads-backup`, and `openmarks_test.go` in
`internal/supervisor/execute/request`.

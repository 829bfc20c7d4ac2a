# A transfer whose close fails does not withdraw the return to normal

Found by a tester (a model), with `fenmark up` at `f441640`.

**Steps.** Feeder fa is `cba a1 sa2 a2 sa3 a3 sa4 a4`, and the tie tab joins a4 to b1 on feeder fb. The switch sl feeds the lateral l1 from a2, and the tie tlc
joins l1 to feeder fc. Fault a2, and report its repair with no return. Make sa3 stuck, and run `outages return-to-normal fa`.

**Seen.** tab opens and the close of sa3 fails. The return goes on: it interrupts l1 and moves it back. docs/operating.md says that a failed transfer ends the
return.

**Likely cause.** `advanceSequence` (`execute/release/advance.go`) returns early when no step waits, so a failure of the last step never reaches
`cancelSequence`. By the code, the pause after a failed transfer of live load is skipped in the same way.

**Open.** `TestFailedCloseWithdrawsTheReturn` in `internal/supervisor/execute` is expected to fail.

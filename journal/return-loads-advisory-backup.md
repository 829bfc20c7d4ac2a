# One feeder's return to normal approves new load on an advisory backup

Found by a tester (a model), with `fenmark up` at `f441640`.

**Steps.** Feeder fa is `cba a1 sa2 a2 sa3 a3 sa4 a4`, and the tie tab joins a4 to b1 on feeder fb. Fault a2, so that tab supplies a3 and a4. Run `mode advisory
--feeder fb` and `tags place --switch sa2`. Once the fault is gone, run `outages repair a2 --return-to-normal`.

**Seen.** Automation closes sa3, which adds a2 to the advisory feeder fb, and nobody approved that. Without `--return-to-normal`, the plan stays `proposed`.

**Likely cause.** `updateApproval` (`execute/release/approval.go`) approves any close of a `Returning` switch, whichever side the supply comes from and
whichever feeder's mode asked for the approval.

**Open.** `TestReturnAddsNoLoadToAnAdvisoryBackup` in `internal/supervisor/execute` is expected to fail.

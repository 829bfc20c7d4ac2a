# Withdrawing one feeder's return also ends a separate return of its backup

Found by a tester (a model), with `fenmark up` at `f441640`.

**Steps.** Feeder fa is `cba a1 sa2 a2 sa3 a3 sa4 a4`, and the tie tab joins a4 to b1 on feeder fb. Feeder fb is `cbb b1 sb2 b2 sb3 b3`, and the tie tbc joins
b3 to feeder fc. As an operator, open sb3, close tbc, open sa4 and close tab. Run `closing stop`, and request the returns of fb and of fa. The second covers
only sa4 and tab. Withdraw that of fa, and run `closing resume`.

**Seen.** The withdrawal names only fa, but the return of fb is gone too, and sb3 stays open. If fa's is not requested and withdrawn, fb returns.

**Likely cause.** `WithdrawReturn` (`execute/release/returns.go`) ends the whole return of every backup behind a covered tie. `Returning` does not record which
request set it.

**Open.** `TestWithdrawalKeepsTheBackupsOwnReturn` in `internal/supervisor/execute` is expected to fail.

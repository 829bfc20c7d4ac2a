# A return to normal ends a switch's hold, and prints that holds still apply

Found by a tester (a model), with `fenmark up` at `f441640`.

**Steps.** Feeder fa is `cba a1 sa2 a2 sa3 a3 sa4 a4`, and the tie tab joins a4 to b1 on feeder fb. Run `closing stop`, fault a1, then run `switches open sa3`
(dead) and `switches close tab`. Report the repair of a1, and resume closing. sa3 is held, with both sides live. Run `mode disabled --feeder fa`, `outages
return-to-normal fa`, the same with `--withdraw`, and `mode automatic --feeder fa`. Then fault b1.

**Seen.** The request prints "They move back only as faults, tags, holds, modes and limits allow", and names no release. Neither does the withdrawal. The hold
is gone, and automation closes sa3 after the fault. Without the request, sa3 stays open.

**Likely cause.** `RequestReturn` (`execute/request/returns.go`) releases the switch at once, even if the return never moves it. `PredictReturn`
(`advice/settings.go`) is not told of the release.

**Open.** `TestWithdrawnReturnKeepsOrNamesTheHold` in `internal/supervisor/execute` is expected to fail.

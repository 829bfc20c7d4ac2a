# A trip upstream during an operator's open lets automation backfeed the load that the open was to drop

Found by a tester (a model), with `fenmark up` at `f441640`.

**Steps.** Feeder fa is `cba a1 sa2 a2 sa3 a3 sa4 a4`, and the tie tab joins a4 to b1 on feeder fb. sa3 has `open_ms` 3000, which only widens the window. Run
`switches open sa3`, and at once fault a1.

**Seen.** The command prints "Opening sa3 drops 200 customers on fa (a3 and a4). Automation does not undo this until you release the hold." Its plan is
`applied`. Automation closes tab 0.6 s after sa3 opened, so a3 and a4 are live. If the fault follows the open, they stay held.

**Likely cause.** Segments are held only by the origin of their outage (`listOriginChanges` in `execute/observe/holds.go`), which is the trip of cba. The
operator's plan does not record the segments that its answer named.

**Open.** `TestTripDuringAnOpenHoldsTheDroppedLoad` in `internal/supervisor/execute` is expected to fail.

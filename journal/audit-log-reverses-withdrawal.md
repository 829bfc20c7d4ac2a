# The audit log records the withdrawal of a return as a request for it

Found by a tester (a model) on real processes.

**Steps.** Run `outages return-to-normal FEEDER`, then the same with `--withdraw`, then `history --audit`.

**Seen.** Both rows say "admin requested the return of feeder fa to normal". Only the event's `request` field, which the table omits, differs.

**Likely cause.** `writeArguments` in `internal/history/writes.go` has no `Withdraw` field, and `describeWrite` has one sentence for `ReturnToNormal`.

**Open.** `TestWithdrawalOfAReturnIsNotAuditedAsARequest`.

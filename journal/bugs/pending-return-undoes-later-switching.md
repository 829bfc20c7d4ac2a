# An old return to normal undid an operator's later transfer

Found by a tester (a model). A return stayed pending because of another isolated fault on the feeder, and reversed a transfer that an operator made 20
s later.

**Cause.** The request was a flag on the feeder, so it covered whatever was off normal at any later time. Nothing listed it.

**Fix.** The request marks the switches that it covers, in the log. Any move ends a switch's mark, and a transfer needs both of its switches marked.
`plans` lists the pending returns, and `--withdraw` ends one. A return closes a switch that an operator opened only if both sides are live. The
contract releases it always, but then a repair report with a return energizes a section whose switch an operator opened during the outage (story
`operator/open-races-a-grant`).

**Cost.** A tie that closes after the request needs another request. A return that is pending at the upgrade has no marks, and ends.

**Tests.** `TestPendingReturnLeavesALaterTransfer` and `TestWithdrawnReturnMovesNothing` in `internal/supervisor/execute`.

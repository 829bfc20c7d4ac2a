# A transfer whose close failed did not withdraw the return to normal

Found by a tester (a model). The return went on to interrupt other customers.

**Cause.** Only a plan with a waiting step reached the code that withdraws the return.

**Fix.** Any failure after a transfer's open withdraws it.

**Tests.** `TestFailedCloseWithdrawsTheReturn` in `internal/supervisor/execute`.

# A transfer whose close failed started no pause

Found by a reviewer (a model), from the code. The same customers could be interrupted again at once for the same outage.

**Cause.** Only the cancellation of a transfer started the pause. A plan whose last step has failed has nothing left to cancel.

**Fix.** Both endings share one function.

**Cost.** After such a failure, load that needs any transfer waits for a minute.

**Test.** `TestFailedCloseOfATransferPausesTheNextTransfer` in `internal/supervisor/execute`.

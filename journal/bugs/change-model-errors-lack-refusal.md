# `ChangeModel`'s errors lacked the `Refusal`, or its next action

Found by a tester (a model).

**Cause and fix.** An invalid network was a bare Connect error, and the `UNSAFE` refusals were built with no advice. Both now use the helpers of the other writes.

**Test.** `TestModelChangeRefusalsHaveDetails` in `deploy`.

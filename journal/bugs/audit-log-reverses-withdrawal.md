# The audit log recorded a withdrawal as a request

Found by a tester (a model) on real processes. `return-to-normal --withdraw` appeared as "requested the return".

**Cause.** The sentence ignored the field `withdraw`.

**Fix.** A withdrawal has its own sentence.

**Cost.** None.

**Test.** `TestWithdrawalOfAReturnIsAuditedAsOne`.

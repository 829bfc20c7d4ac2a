# The auditor counts a removed switch among the operable ones (open)

Found by a model that replayed fuzz seed 300000272 on an ideal radio. Two `model_edit` events remove ties. The client goes on asking for them, the supervisor rightly answers `unknown`, and `audit` reports 13% of unknown states against promise 7's 5%.

**Cause.** The auditor does not know which edits took effect. No fix was tried: an exemption for every edited switch would also cover an edit that was refused.

**Test.** `TestRegressions/removed-switch-counts-as-unknown` in `internal/check/fuzz`, expected to fail.

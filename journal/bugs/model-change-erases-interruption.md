# Removing a dead segment erased its interruption

Found by a tester (a model). A past report fell from 75 customers to none.

**Cause.** An interruption came from its restoration or from the present state, and a removed segment has neither. A changed count of customers applied to the whole
outage.

**Fix.** A change of the model ends a part of each interruption with `KIND_OUTAGE_REVISED`, which has the old figures. The report joins the parts, and counts them once.

**Cost.** One event for each dead segment at such a change.

**Test.** `TestModelChangeKeepsThePast` in `internal/history`.

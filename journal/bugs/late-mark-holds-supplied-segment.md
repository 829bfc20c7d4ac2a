# The check of holds missed a supply that followed a hold

Found by `fuzz`, with seeds 400091953 and 400096345. An open mark waited for a leader until the crew had closed the switch again,
so it held a segment that had supply. Within 0.4 s, a trip or an operator's open began a new outage. The leader ended the old hold once the events
proved the supply, and judged the new outage by its own cause. The check reported that a hold had ended with no supply.

**Cause.** The check was wrong. It dated a hold by the first committed state with `Held`, and these holds were first committed as suspended.

**Fix.** The check notes a hold that the leader has while the plant supplies the segment after an outage. Such a hold may end in the next outage, unless an open
by hand began that outage, since a mark may precede its open. The product is unchanged.
A hold that is committed only after the supply has returned, as in seed 400066735, belongs to the earlier outage too.

**Tests.** `TestRegressions/late-mark-holds-supplied-segment` and `TestRegressions/late-marks-hold-supplied-segment`.

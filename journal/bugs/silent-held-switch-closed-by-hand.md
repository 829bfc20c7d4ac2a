# An unreported close of a silent, held switch let automation energize the held segment

Found by a tester (a model). An operator opened a switch, a trip de-energized its other side, and its controller fell silent. A person closed it by hand. Automation then restored the other side, and with it the held segment.

**Cause.** Admission counted a silent switch as possibly closed only after a command. No sensor shows a close between two dead segments.

**Fix.** No automatic close energizes a segment that only a silent, held switch divides from a dead one that is held or tagged. Its cause is `switch_in_doubt`.

**Not covered.** The time until the silence is noticed, a switch with no controller, and a silent switch that nobody has opened. Promise 6 requires restoration beside a tie that fell silent long before, and its unreported close gives the same observations.

**Cost.** That segment stays dead until the controller reports, the hold and the tag are released, or an operator closes onto it.

**Test.** `TestSilentHeldSwitchCountsAsClosed`.

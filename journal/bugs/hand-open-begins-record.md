# An open by hand at a new cabinet was not held

The fuzzer found it, in seed 81001704 of `--ordinary --practices --with crews,orders,live-line-tags` at `4c1726a6`.

**How it showed.** While the replicas were suspended, a breaker got a new cabinet, and a crew opened it by hand. Automation then closed a tie onto the end of that feeder. 5 of 100 seeds of the shrunk case failed.

**Cause.** The new record began with the open or with its loss of voltage, so it could not show that one caused the other. That usually leaves the outage unexplained, which needs a release too.
Here the stopped clocks left an earlier trip unordered. It explained the outage for a moment, and no later report proved a person's open, which alone replaces an explanation.

**Fix.** An open by hand that is sensed with the first event of a record holds the dead side, if the other side has supply, as one between two dead sides does. None of 200 seeds fails.

**Tried first.** Deriving the cabinet's first reading, as for a trip, left 1 of 100: the loss can be sensed before the position.

**Cost.** If such an open follows a trip, the healthy segments behind it need a release.

**Tests.** `TestOpenByHandThatBeginsARecordIsHeld` and the case `hand-open-begins-record`.

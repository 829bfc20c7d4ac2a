# A cleared fault between silent switches takes their backup out of use

**Open.** `TestRegressions/silent-segment-keeps-cleared-fault` is expected to fail. `ec8eac45` fails it too.

- **Found by** a developer (a model), who traced the load that `hurricane` leaves dead in seed 530008.
- **Shows as** a live segment that is listed as faulted, and a later outage on another feeder that waits as `no_path`, although its tie senses voltage.
  In the case, the load returns after 0.9 s without the earlier fault, and otherwise only once the radios do.
- **Cause.** Every controller of a segment is silent while a reclose clears a temporary fault in its zone. Lasting supplies clear the segments on both sides, which have sensors.
  This one keeps its verdict, since [an inferred supply ends no logged fault](inferred-supply-ends-logged-fault.md), and so counts as dead.
  The planner then takes its closed switches as open, and finds no source for the live segments beyond it.
- **Tried.** The judge took the lasting supplies beyond silent closed switches as the segment's own, and `HasReportedSupply` looked through those switches too.
  The counted verdict cleared about 2 s after the last reclose, but a fault was still imposed, for a reason that was not traced. The case and the storm failed as before.
- **Why it stopped there.** That rule is unsafe as it stands. Two live neighbours also surround a real fault that silent switches have isolated under their grants, once a tie supplies the far side.
  A fix must prove that the far side has no other supply, through any switch that is silent or has no controller. In the storm, it lies beside a silent open recloser.

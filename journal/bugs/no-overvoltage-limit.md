# A restoration took a bus to 1.13 pu

Found by a tester (a model), behind a regulator and beside a capacitor. The limit check had only a minimum voltage.

| option | result |
| --- | --- |
| Bound the voltage under every set of opens, as for the other limits | Rejected on paper. A regulator at +10% on a source at 1.03 pu gives 1.133 pu with no load, so no pickup through it would pass. |
| Solve only the final state | Rejected on paper. Closes are released together, and one that fails leaves a lighter state. |
| Solve each outcome of the switches that may be open | Kept. The bound over all opens, which the check has anyway, decides whether that is needed, so a network with no such rise solves nothing more. |

Each outcome is solved at both ends of the forecast, with and without the cold load of capacitors. A bus that is already too high is no violation unless the close raises it.
More than 32 outcomes are refused, so the planner makes such a plan in rounds.

**Measured.** 80 generated networks of 5 feeders got five regulators, two capacitors and three faults each. The audit failed 58 runs before, and 2 after. In those two, a trip or
a transfer's open had taken load off a feeder that is above the maximum in its normal state, and a falling forecast then raised it by up to 0.003 pu more than normal.

**Limits.** A trip, or the open of a transfer, can still raise a voltage, which raises the `overload` alarm. The check is not monotone, so the planner can miss
closes that keep the limit only together. The load then waits with the cause `limit`.

**Tests.** `TestCloseKeepsTheMaximumVoltage` in `internal/supervisor/limits`, and `TestPickupKeepsTheMaximumVoltage` in `internal/supervisor/execute`.

# Five fuzzed failures whose cause is not traced

Found by `fuzz --seed 320000001 --seeds 20000` at `6caf5e6`.

| seed | events | failure |
| --- | --- | --- |
| 320015361 | A crew opens a manual switch and closes it onto a fault. The downlink is down, and the cabinets are replaced twice. | `forbidden_move`: a plan energizes a segment that the open had de-energized. |
| 320017653 | Four faults within 0.2 s, soon after an election. | `wrong_estimate`: the estimate clears a shown fault. |
| 320013018 | Two controllers are down during a repair and a temporary fault upstream. | `wrong_estimate`: a verdict falls with no new observation. |
| 320006398 | A tie closed by hand, a killed controller, a new cabinet, and a restart of all replicas. | `wrong_estimate`: a verdict rises with no new observation. |
| 320018814 | Five faults, with approvals in `advisory` mode. | `oscillation`: a switch closes four times. [One cause](early-cut-divides-retest.md) is fixed. |

**Open.** No fix was tried. Each is the case `seed-N` of `TestRegressions`, expected to fail.
That sweep's other failures have no case: 320005150 is late, and 320003043, 320004850, 320011330 and 320017695 strand load.

# Which repair comes first

## Problem

In the 90-minute storm, 69% of the healthy customers' lost time was spent enclosed between faults, and under 1% in `restore_s`. The order of repairs decides that time, and the product gave no advice on it.

## Design

The ranking is greedy: it selects the fault or pair with the most restored weight for each repair, applies the planner's steps to a copy of the state, and repeats. A pair is two faults that touch, or that border one healthy dead set.
Planning every candidate after every selection would be cubic in the faults of one area. So each candidate has an upper bound from connectivity alone, the planner runs only where that bound could win, and a selection recomputes only its own area.

## Measurements

`go run ./tools/repairbench -seed 101 -crews N`: six storms of 400 faults in 90 minutes, each on a new utility. Repair times are log-normal with a median of 2 hours, and equal under all orders. Every dead customer counts, on faulted segments too.

| crews | oldest first, million customer-minutes | most customers on the faulted segment first | ranked |
| --- | --- | --- | --- |
| 10 | 201.5 | -50.1% | -51.2% |
| 20 | 101.4 | -47.1% | -48.2% |
| 40 | 51.5 | -41.6% | -42.4% |
| 100 | 22.0 | -26.6% | -26.7% |

The slowest ranking of each row took 69 to 246 ms on a loaded machine. The target of 30% holds up to 40 crews, and not with 100, where a quarter of the faults get a crew at once.

I expected a clear lead over the simple order, and it is only 0 to 2%. I did not separate the causes. The ranking maximizes kW times priority and not customers, and it does not know which faults already have a crew.
What it adds is priority, pairs, and the load behind a fault.

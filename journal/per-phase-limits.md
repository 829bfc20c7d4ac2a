# Limits on each phase

## The problem

The model was balanced. On the IEEE test feeders the worst phase carries 6 to 23% more than that model says, and a plan for a pandapower
network with an asymmetric load put 167 A on a line rated 100 A.

## The load flow

`powerflow` sweeps three coupled phases in actual volts and amperes. One real matrix, `turns`, covers wye, delta and step-down windings, since an ideal
transformer's currents follow from its transpose. A list of named connections would have needed a case for each, and two for the phase shift.

Taps are continuous. Stepped taps depend on their history, so two programs would disagree by a band, and a result would jump with the load. The limits
use two solutions, with every regulator at the lower and at the upper edge of its band. A regulator that is fed in reverse, with no settings for that,
is at the two ends of its range. `powerflow`, the plant and the fit to measured currents use one solution, in which a tap stays at its listed value until it leaves the band.

The first sweep read each line's matrices through pointers, and spent a third of its time on the charging. Copying the terms into one array in sweep order,
with the charging summed by bus, took the 43 single faults of the IEEE 8500-node feeder from 1.76 s to 1.07 s (one run against three, on a busy machine).

Balanced networks keep their own solvers. A 200-feeder storm gave the same trace before and after, in 2.09 to 2.20 s and 2.02 to 2.13 s of CPU time (three alternate runs each).

## The check

The balanced check bounds every set of opens with one sweep. That needs less load to mean less drop, which coupling breaks: on the 8500-node feeder, dropping a
one-phase lateral raises the current of another phase by up to 6 A. So `limits` solves cases exactly, and shares the rules for the forecast and the normal-state exception.

| attempt | result |
| --- | --- |
| Each outcome of the closes in progress, up to 32, with all cold load and with none | 7,500 fuzz seeds broke no limit. But a written test did: one segment's cold load balanced another's, and could end first. |
| Add the cold load of only the segments that lower, or that raise, each phase, in each outcome | That test passed. On real processes, one turn of the leader took 46 s on the 8500-node feeder, as it admitted a chain of closes. |
| Those subsets only in the final outcome; at most 8 outcomes on a large source; its closes 0.1 s apart | Turns still took 8 to 10 s. The guess that admission was the cost was wrong. Timing each check showed up to 390 load flows in one check of the search, at 14 thresholds of unconfirmed exceptions. A new leader has no measurements, so each election caused the next. |
| Only the final outcome with cold load at a threshold, found in 8 steps instead of 14; only the final outcome in the search of a large source | The same storm passed, and its longest turn took 0.5 s, with a load average of 45 on 32 cores. |

The adverse subsets come from a linear estimate with one impedance matrix for the whole model. Solving each segment's effect separately would be exact to first order, but costs a load flow a segment.

## Planning time on the 8500-node feeder

The goal is 20 ms for one fault. Most faults need 2 to 9 load flows. Where a limit binds, the search runs to its work limit: up to 27 load flows, with 688 sweeps of
2,561 buses. Sweeps took only half of that time. The rest listed the buses, summed their constants and filled in the results.

`ccc4360f` compiles each segment once, and sweeps one-phase laterals as scalars. Every plan, and every count of sweeps, stayed the same.
These are new `fenmark plan` processes for 44 faults, on an idle 32-core AMD EPYC, in three alternate runs:

| | median fault, ms | worst fault, ms |
| --- | --- | --- |
| `38e36748` | 16.0, 16.6, 18.9 | 102, 137, 118 |
| `9cb67f62` | 9.1, 9.6, 10.5 | 53, 53, 61 |

So the goal holds for the median, and not for the worst. On another machine, in a warm process, the worst took 30 ms as the best of ten, and sweeps were 60% of it.

The roofline of exact solutions is about 13 ms at 3 GHz. That is an estimate: 60,000 cycles for a sweep's scalar arithmetic, times 688 sweeps, with nothing else.
Three ways below it were estimated and not built:

| idea | estimate |
| --- | --- |
| A one-phase lateral's power, voltage and current depend only on its load scale over the square of its supply voltage, so one polynomial can replace it | The three-phase buses have most of the arithmetic, so it gains under 2 times. |
| A coarse first solution, which settles the clear violations | It saves 45% of a refused check, and adds 55% to an accepted one. |
| One load for each phase of a zone, with bounds | This alone would make the cost follow the zones. But the binding limit here is a current's normal value, which the coupling exceeds by at most 6 A. The bounds would have to be that tight, or each such check would be solved in full as well. |

## What remains

- Further opens are not covered, so a trip or an isolation can take another phase past a limit.
- A check still costs in proportion to the buses.
- The 10 faults of the 8500-node feeder where a limit binds strand up to 500 kW because the feeder's file gives most lines no rating. Its trunk is then above OpenDSS's default of 400 A, and is held to its normal current, which the coupling exceeds.
- At `9cb67f62`, 50,000 unbalanced seeds from 32001000, with the features for load, ratings, storms and repairs, broke no limit. Twelve left load dead that the audit could restore.
  Of three such seeds in an earlier sweep, one failed on the balanced network too, and two had a rising forecast and heavy cold load. Their cause was not traced.
- Switched capacitors keep their normal state, and regulators of one bank are at the same edge of their bands.

# Planning for the least expected time

## Problem

Closes in series no longer overlap: each costs 420 ms. The supervisor cut a failed set into 12 equal sections, which had been nearly free, and the planner then minimized operations, so it chained them.
It also knew nothing of slow mechanisms or of switches with no line test.

## Design

The search for weight is unchanged. A second stage keeps the restored segments, and changes only which close energizes each. Its cost is the expected outage time summed over the segments, plus 0.25 s for each operation. The figures below use that value; [early-cuts](early-cuts.md) later lowered it.
A hidden fault costs its section, and all below it, one more close and 0.7 rounds of an open and a close for each halving of the section. A failed test spreads a probability of 1 over its unproved segments.
The stage greedily applies the best split (a cut that is closed again in series, or a cut and a tie), and then tries joins by dead closes. An estimate in constant time ranks the splits, and the exact cost and a load flow accept one.

Putting time into the branch and bound was rejected on paper: its bound on operations is what ends the common case after one load flow for each tie.

## Measurements

`go run ./tools/sectionbench` trips one fault, hides one in each dead segment with probability 0.005, and carries out the plans with median delays and no radio loss. `-equal 12` is the old policy.
The constants were chosen on seed 1 and on the 500-bus network. All other rows are from networks that played no part in that. Generated utility, `-seed 201 -cases 10000`:

| each row adds to the one above | mean | p99 | p99.9 | over 2 s | operations |
| --- | --- | --- | --- | --- | --- |
| 12 equal sections | 0.774 | 2.32 | 3.34 | 1.66% | 4.68 |
| failed sets divided by cost (`-assumed 0`) | 0.760 | 2.26 | 3.04 | 1.06% | 4.40 |
| **cuts in advance, from the prior** | 0.759 | 1.90 | 3.04 | 0.76% | 4.78 |
| dead closes (`-dead`) | 0.759 | 1.90 | 3.04 | 0.76% | 4.78 |
| the bold row, if closes do not wait at their switches (`-supply-delay 140ms`) | 0.760 | 2.02 | 3.04 | 1.11% | 4.76 |
| `-slow 4s`: 12 equal sections | 7.42 | 24.5 | 32.7 | | 4.68 |
| divided by cost, with travel times | 6.00 | 16.9 | 25.3 | | 4.85 |
| **cuts in advance** | 5.43 | 13.3 | 24.7 | | 5.44 |
| dead closes | 5.43 | 13.3 | 21.6 | | 5.44 |

Other networks, `-seed 202`, as 12 equal sections / by cost / with dead closes. The weight is relative to one plan that knows all the faults.

| network | p99 | operations | weight, % |
| --- | --- | --- | --- |
| sparse family, 3,000 cases | 3.02 / 2.02 / 2.02 | 5.6 / 5.4 / 5.4 | 100 / 99.99 / 99.99 |
| 33 buses, 1,000 | 3.66 / 3.22 / 3.10 | 8.7 / 7.8 / 7.9 | 100.1 in all |
| Oberrhein, 200 | 7.78 / 3.66 / 3.54 | 16 / 18 / 18 | 99.81 / 99.97 / 99.97 |
| 533 buses, 600 | 5.20 / 3.18 / 3.10 | 18 / 22 / 23 | 99.05 / 99.40 / 99.54 |
| 500 buses on two feeders with 30 ties, 60, probability 0.002 | 5.62 / 2.76 / 2.34 | 18 / 46 / 47 | 99.33 / 99.89 / 99.89 |

With line tests only at breakers and reclosers (`-protective`):

| | faults energized for each case | p99 | p99.9 | operations |
| --- | --- | --- | --- | --- |
| 12 equal sections | 0.041 | 1.48 | 2.86 | 4.35 |
| by cost | 0.041 | 1.48 | 2.26 | 4.71 |
| with `EliminatesSuspects` (`-eliminate`) | 0.020 | 2.32 | 5.28 | 5.45 |

One core plans 8,200 to 9,100 faults a second with the second stage, and 9,000 to 11,400 without, at one plan for each fault (`go test ./tools/planbench -bench Storm -cpu 1 -count 3`, on a loaded machine).

## What went wrong

Commit e837f46 has the variants behind `PLAN_*` environment variables. These figures are from seed 1.

- The first version was no better than equal sections on the 500-bus network (p99 6.6 against 6.5). Its work went on load flows for ties that were all beyond one feeder's rating. Remembering a refused size for the whole feeder gave 3.1 against 6.0, at a lower probability.
- I expected a high cost on untested closes to reduce the faults energized. Alone it gave 0.035 against 0.038, for a p99 of 2.76 against 1.48: the search after the failed test closed onto the fault anyway. Leaving the last suspect dead gave 0.031 alone, and both together 0.015.
- The prior at full weight raised the mean (0.744 against 0.734 with none), since many segments of a failing section cannot be restored at all. It now counts half.
- A quadratic cost of time gained no more than a lower cost of operations does (0.98% and 0.90% over 2 s, from 1.14%). Probabilities conditional on the sections above gained nothing (1.16%). Both were removed.
- Dead closes in parallel with the opens were not built. Until the opens are read back, a dead close may join the faulted segment.

## Independent outages, and prerequisites

All outages of one call shared four transfers and one work limit, so five unrelated outages restored 5,800 of 7,250 kW. Each group of competing regions now has its own limits, and nearby groups get one more search together.
Against exhaustive search the weight is unchanged (99.57% and 99.72%). On 400 binding cases it rose by 0.1% on the generated utility and by 0.5% on the sparse one. `plan_ms` p99 was 4.5, 4.4 and 3.7, against 4.1, 3.0 and 3.9 before.

Real prerequisites gain less than I expected inside one outage. Plans with two or more transfers have 3.12 closes in series in place of 3.29 (2.85 for 3.25 on the sparse family). Seven unrelated transfers take 2 in place of 8.

## Earlier figures that were not measured again

The search for one outage is unchanged. Against HiGHS, on binding cases, it reached 99.66% of the optimal weight without transfers (995 proved cases) and 99.85% with them (76 proved of 100), over 1,000 times faster in total.
Joint planning alone gained 3.7% of the weight, and transfers alone 27%. On four public networks, power-grid-model agreed with 300 final states each within 0.0001% of the loss.

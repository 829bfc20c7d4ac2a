# The planner's search

## Problem

The best plan has to be found in under 5 ms, with AC limits, for up to four interacting outages, with live load free to move. A load flow of one feeder takes a few
microseconds, so the budget is one or two thousand search nodes. A dead area in the generated utility has up to 100 segments.

Two yardsticks were used. *Small*: 1,000 binding cases on 3 to 5 feeders, against exhaustive search. *Large*: 1,000 binding cases on the seed-1 utility, against the best weight that any run had
found, runs with 40 times the work limit included. That reference rose as the planner improved, so early *large* figures are flattered. The figures in `docs/planner.md` use other seeds, and HiGHS.

## Branching on violations

Growing each feeder one segment at a time was rejected on paper: it needs a load flow for every segment even when one close restores everything, and transfers make every live switch a variable.
The search instead closes a switch with all that is attached, and opens switches only in answer to a violation. The common case then costs one load flow for each tie, plus the source's other feeders:
63 µs at the median over all single faults. Transfers need no code of their own, since a live switch is one more switch that may open.

## What went wrong

| symptom | cause | fix |
| --- | --- | --- |
| *Small*: 92.5% exact, 95.1% of the weight | I assumed that a region alone is a relaxation of the joint problem. With transfers it is not: live load can leave a backup through another outage's dead segments. | Transfers are searched over all regions together. That alone gave 99.0% and 99.4%. |
| One wrong answer in 2,000 without transfers | The switches of one feeder were tested against the source's rating too, while cuts on the source's other feeders were still available. | The prefix test ignores the source unless all its feeders are in the list. |
| A simulated storm on the 533-bus system did not finish | The work limit applied only after a first solution. My argument that the first dive never backtracks fails when a feeder and its source both bind. I fixed this from the stack trace and the argument, without isolating the case; the storm now finishes. | The empty plan is the first incumbent, and a separate polynomial greedy pass guarantees maximality. |
| Joint planning with transfers restored less than one outage at a time (+21.5% against +24.6%) | Depth-first search spent its work below early decisions, and each region searched transfers before conflicts were resolved. | All pickups first, then transfers by local search from that plan. |

My first guess for the first row was that the misses were exchanges of load, which need two opens at once. Permitting those alone gave only 93.2%. After the real fix they are worth about 0.4% of the weight
on *small*. They stay out: with two transfers open, a failed pickup can no longer be undone by one reclose.

## What each part gains

*Large*, at commit 17cd2c6 and the default work limit, with one part removed at a time. Exact cases of 1,000, and share of the weight.

| variant | without transfers | with transfers |
| --- | --- | --- |
| everything | 979, 99.69% | 936, 99.14% |
| no local search | 972, 99.39% | 917, 98.39% |
| ties not ordered by headroom | 964, 99.27% | 925, 98.75% |
| no rejection by lossless sum before the load flow | 979, 99.67% | 920, 98.56% |
| no source term in the knapsack bound | 979, 99.70% | 938, 99.22% |
| no knapsack bound | 981, 99.70% | 937, 99.23% |

The first version reached 901 and 97.3% without transfers, and 801 and 95.6% with them. Load flows were 69% of its time. Stopping the sweeps once the verdict is clear was added together with the lossless
rejection, the ordering and the knapsack bound, and was not measured alone; the four took the cost of a work unit from 25 ns to between 16 and 20.

I credited that step's gain to the fractional knapsack over pooled headroom, and extended it with sources and losses. The table shows that it costs as much as it prunes. It was removed; commit 17cd2c6 has it.

Tried with no useful effect, on *large* with transfers: eight transfers in place of four (identical); moving load only to other sources when a source binds (identical); stopping the local search at its first
improvement (8 more exact cases, 0.08% more weight); other splits of the work between the phases (within 0.3%).

## What remains

The misses that I inspected need a chain of two or three transfers, or a different assignment of three ties at once. With 40 times the work limit they take 8 to 90 ms. A bound that accounts for
transfers is the missing piece: with any transfer left, the search prunes only by reachability.

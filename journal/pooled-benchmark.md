# Pooled figures, a floor for each sample, and a second family of networks

## Problem

The benchmark judged the worst run's p99, on one generator and one radio, against one fixed floor. One storm's p99 rests on a
few trips, and a fixed floor cannot tell a slow supervisor from a segment that needs three closes.

## Decisions (f64cb11, b837a4c)

- Percentiles rank the samples of all runs together. Counts are means, and limits such as memory are the worst run's.
- A sample's floor is a shortest path on the state after its trip: closed switches are free, an open one costs its close and
  half of `sense_ms`, and faulted segments are barred. It ignores ratings and inoperable switches, so it is loose for blocked
  samples. Including them would have meant a second planner. It also ignores dead closes, which could beat it where three or more
  closes are in series; a faster sample counts as its own floor.
- For each cause the report shows the p99 that would remain if its samples took only their floor. Counting the slowest 1% alone
  overstates a cause, because the next samples move up.
- The sparse family is an option of the same generator, with other distributions. With seed 1 and 750 feeders, 4,554 of 11,323
  single faults leave healthy load dead, against 244 of 9,461 in the first family, whose files are unchanged. The two still
  share their geometry and their tie placement, so `six-faults --network` on imported feeders remains the independent check.

## A first look

Three simulated runs of 100 feeders and 27 faults each, from seed 1, with the product of the second baseline. These are too few
for a p99 to compare designs by, and only show that each workload stresses something else.

| workload | p50 | p99 | floor p50 | floor p99 | worst run |
| --- | --- | --- | --- | --- | --- |
| `leader-kill` | 0.82 | 2.5 | 0.60 | 1.02 | |
| `sparse` | 1.17 | 4.5 | 0.60 | 1.24 | |
| `collector-64` | 1.11 | 5.3 | 0.60 | 0.82 | |
| `collector-19` | 4.08 | 24 | 0.60 | 0.82 | |
| `crowded-collector` | 0.95 | 6.1 | 0.60 | 1.02 | 1 violation |
| `no-line-tests` | 0.90 | 46 | 0.60 | 0.82 | 2 violations, 5.1 MW stranded |
| `protective-line-tests` | 0.88 | 63 | 0.60 | 1.02 | 15 violations, 5.2 MW stranded |
| `slow-switches` | 8.26 | 17 | 4.20 | 8.10 | |

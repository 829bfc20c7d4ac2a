# Switches that take 4 s

## Problem

`slow-switches` missed its p99 of 20 s, and seed 210302 broke promise 6 with 64 s. There, a segment had a live tie from 106 s, and its close was released at 130 s.
The plan lacked capacity and left it out, in favour of a chain of slow closes from the same supply. That chain met a hidden fault, and both then fitted.

In eight storms, closes in series took 8.8 s of the mean sample over 20 s, and two thirds of those samples had a failed test on their critical path.

## Options

Commit ab85f73 has them behind `PLAN_ON`; they were measured before it was rebased. Each cell is `fenmark bench slow-switches --mode simulate`, as p99 / p99.9 / maximum / violations.

| variant | 8 runs from 210301 | 12 new runs from 220001 |
| --- | --- | --- |
| unchanged | 24.7 / 40.1 / 64.5 / 1 | 25.2 / 36.9 / 52.3 / 0 |
| **1. where a limit binds, no capacity is reserved for a close behind over 6 s of others** | 22.6 / 36.9 / 49.2 / 0 | 24.3 / 35.5 / 52.3 / 0 |
| 2. each connected part of an area has its own plan | 23.8 / 40.7 / 63.0 / 1 | |
| 1 and 2 | 24.3 / 41.7 / 51.9 / 0 | 24.7 / 36.5 / 52.3 / 0 |
| 3. earlier cuts close dead | 23.2 / 44.4 / 66.3 / 1 | |
| 1, 2 and 3, with no limit on cuts in a large area | 21.9 / 33.0 / 62.4 / 1 | |
| twice the prior's weight, and early cuts only for live ties | 24.5 / 42.1 / 61.7 / 3 | |

Option 1 stays. It changed the unrestored load by under 0.5%. Dead closes gain too little to justify bypassing line tests.

## What is left

The target is missed, and nothing bounds a search to 60 s: each round takes 8 s, and new faults arrive meanwhile. Option 1 has no small regression case.
Shared plans join outages on dozens of feeders into one area. Its plan changes routes with many reports, and each change releases opens that cost a close in series later. Stable routes are the next thing to try.

# Priority under an allowance, across all areas

## Problem

"What fits goes to the highest priority first" [held only within one area](bugs/allowance-serves-low-priority-first.md). An allowance sheds nothing, so a wrong first choice lasts.
After a lost grid, 25,000 areas compete for it, which no turn can plan together.

## Options

Only the last was built. The others were rejected by reasoning.

| option | why not |
| --- | --- |
| Rank the due areas by priority, and not by weight. | The first area still takes its own low priority before the second gets its high one. |
| Plan all competitors as one area. | Unbounded. Joint areas end at 256 segments, which is six ordinary feeders. |
| Reserve the load of every dead segment of a higher priority. | A segment that has no path, or that a rating excludes, would strand the others for good. |
| Lower a threshold of priority in stages. | Every stage plans every area, and priorities are continuous. A threshold also excludes the low priority that must be passed to reach a high one. |
| **Bids and an auction** | Chosen. |

## Decision

- An area plans as if it were alone. Its pickups are divided at each operable switch, and a block is merged into its parent while it outranks that. This gives a list in descending order of priority, parents first.
- If all dead load of a higher priority outside the area fits too, the plan is logged at once. Otherwise the blocks are a bid, and the area plans only the segments that it has been awarded.
- There is one auction for each source with an allowance, or one for all under the utility's. It waits until each rival has been planned since it began, and wakes those that a limit holds.
  A rival is a dead segment whose priority exceeds the lowest bid. With equal priorities there is none, and no wait.
- Only load that a plan could restore bids, so nothing is reserved in vain. An award is a permission, and no safety check reads it. It is not logged: a new leader's areas bid again.

Three rules guarantee progress. The first block of an auction always wins, even if the recorded headroom has fallen. An area that cannot use its award by itself gets its whole plan.
An area that has bid is planned again within 16 s, since [a winner may leave its award unused](bugs/failed-auction-winner-strands-loser.md).

## Limits

The award is greedy, so a smaller block of a lower priority may use what a larger one cannot. Load that awaits evidence, an approval or its source's return reserves nothing, and a retest takes no part.

## Cost

`grid-return` on 200 feeders in the simulator, 200 s and a tail of 120 s, on a loaded machine. It has an allowance for each source. The figures are the restorer's CPU time, for seeds 1 and 2.

| | s |
| --- | --- |
| Each auction wakes all limited rivals. | 40.9, 39.8 |
| It wakes none that has been planned since the source's headroom last grew. **Kept.** | 31.0, 30.5 |
| Also, no area of a staged return crosses a tie to another incident ("Plan each incident of a staged return by itself"). Removed. | 32.8, 36.5 |

Before auctions, seed 1 took 29.6 s. Its median restoration went from 2.4 to 2.0 s, its p99 from 34 to 38 s, and its avoidable customer-minutes from 60,735 to 66,993. Other changes lie between those two runs.

# What the consoles cost in a storm

## Problem

At 200,000 controllers, a console went 35 to 70 s without a refresh, and `outages` and `repairs` timed out. Profiles of `8cbb2449` on separate machines, of 80 s each, showed where the time went.

| where | CPU s | what |
| --- | --- | --- |
| `hurricane-full`, the leader's loop, of 38.8 s | 6.1 | Views of feeders, 4.7 s of it in the load flows of their sources |
| | 2.9 | Sampling every link each second |
| the same, a follower, of 205 s | 67 | The ranking of repairs, without pause |
| | 61 | Surveys of feeders |
| | 7 | Compressing one overview again for each stream |
| `grid-return`, a follower, of 259 s | 152 | Surveys: every dead feeder at each refresh |

A survey visited the loop five times for the links and then waited for a proof, all within 2 s, so turns of 300 ms failed it. A view of a feeder held one of 16 slots through that survey and its own proof.

## Roofline

A survey of one dead feeder takes 0.2 to 0.26 ms (`BenchmarkWholeSurveyOfALostGrid`), so the whole utility takes 5 to 6.5 s, and a refresh should take only the feeders that a change can reach.
The loop must give only its own condition, and the parts of a feeder that need the draft.

## Changes

| change | its own gain | its cost |
| --- | --- | --- |
| Links are sampled, and the view is proved, [beside the loop](queries-beside-the-loop.md). | A survey waits for one turn, not seven. The loop loses the 2.9 s above. | The loop may wait about a millisecond for the lock. |
| A view of a feeder holds its slot only for the visit to the loop. | Not timed apart from the row above. See the table below. | More views reach the loop, within its budget for reads. |
| A source's load flow is reused for 4 s, unless a shown feeder changes. It was 2 s, and any feeder of the source. | Not timed apart. | A reserved load can be 4 s old. |
| An open tie between dead segments no longer spreads a change. Each survey notes the feeders of its dead regions, and a change renews the earlier and the present region. | In a lost grid of 2,000 feeders, one change surveys 5, not 1,995. | A reason that searched other feeders for a supply expires each second. That search ends at 512 segments. |
| An allowance or a forecast renews no survey. | 0 feeders, not all. | |
| A minute of a battery renews only its own feeder. While no feeder needs the leader, its answers start no refresh. | 1 feeder, without its neighbours and regions. Those refreshes were 6.3 of a follower's 15 s under the state's lock in a lost grid. Not timed again. | |
| Surveys take 3 of 8 cores, not 6. | Not timed. Each of the leader's stages waits for its slowest worker. | The first overview takes 1.3 to 1.4 s, not 0.6 to 0.7 s. |
| An overview is encoded and compressed once. | gzip took 7 s of a follower's CPU in 20 s, and now 0.2 s in 40 s. | |
| A long overview is built only as often as it is sent. | Not timed: at most 2.5 surveys a second for 100 kB, not 5. | A feeder's alarms can be 0.8 s older than its segments. |
| With over 500 faults, the ranking gives every outage its full cold load. Each step of a minute had outdated the plans around that outage. | 29 to 34 of 76 pages of repairs were provisional, not 73 to 75. The first ranking probably accounts for the rest. | It understates what an early repair restores where a limit binds. |
| A list of outages describes and explains its feeders on workers. | All pages take 17 to 22 s, not 27 to 35 s. | A feeder that needs the planner is described twice. |
| A returned source is examined only if one of its feeders has an open switch between live segments. | Not timed. It took 1 s in 40 s with a few returned sources, and grows to every switch. | |
| A list of plans describes the unfinished ones and the pending returns on workers, and the others beside the loop. | It was 6% of the loop in a blackout. Not timed again. | |

The rule for regions has two parts, and a test fails without either. The random comparison with a whole survey passed on 150 seeds, and on 90 from a lost grid.

## Together

`readbench measure -duration 25s`, with faults only, alternately on an idle 32-core machine: `4f36ba30` against itself with this work and the queries' reverted. It lacks the rows on long overviews, returned sources and plans.

| | before | after |
| --- | --- | --- |
| a view of a feeder: p50, ms | 1,039, 1,128, 1,003 | 115, 164, 101 |
| p99, ms | 2,244, 2,229, 1,636 | 693, 633, 506 |
| views served | 4,795, 4,299, 4,892 | 8,225, 7,953, 8,239 |
| an overview on request: p99, ms | 752, 630, 598 | 1,219, 369, 324 |
| a follower's cores | 2.4 to 2.6 | 1.5 to 1.7 |
| the leader's cores | 4.2, 4.4, 4.3 | 3.5, 3.8, 3.6 |
| the leader's loop, busy | 92% | 96% |

## On separate machines

Profiles of `dc681f36`, on machines that lost 10 to 60% of their CPU to other tenants. It lacks the rows on batteries, long overviews and returned sources.

| | `8cbb2449` | `dc681f36` |
| --- | --- | --- |
| `grid-return`, a follower's cores for surveys: the first 85 s; later | 1.9; not read | 1.6 to 2.2; 0.8 to 1.1 |
| `hurricane-full`, views of feeders as a share of the leader's loop | 16% | 17% |

So a lost grid still costs each replica about two cores while every feeder changes, which is no gain in that minute, although the leader now logs far more in it. The views of feeders cost the loop as much as before. The number of views served in those profiles is unknown.

## What was not built

- **Exact read sets for each survey.** The advisor's caches would have to end with each feeder, and each would then walk the 512 segments that prove its region large.
- **A view of a feeder wholly beside the loop.** Its causes, its closes by hand and its reserved load read the draft. A cached copy would age the advice that a crew reads just before a close.

## What stands in the way

- **A whole list of outages** still gets a fifth of a busy loop, so it takes four times the 5 s for which one answer is current. `fenmark outages` reads pages, and warns of that.
- **The first ranking** takes about 10 s on one core, and the ranking remains the consoles' largest cost. No controller runs in these measurements.
  A plan reads every feeder of its backups' sources, so at a storm's peak most plans probably change between two rankings, which would then stay provisional. `fenmark repairs` now prints the provisional list where it timed out.
- **The views of feeders** take up to a fifth of the leader's loop, half of it in load flows of whole sources. They could run on workers, as a list of outages does.
- **A change of the mode, or a stop of closing,** still surveys every feeder: about 2 s on three cores in a lost grid.

# Opening the breakers of a lost grid first

## Problem

In `grid-return`, 25,000 breakers must open in the 54 s between the loss and the end of the batteries. [The leader opened 15,600](lost-grid.md), and 3,932 in a later run on machines that lost
10 to 60% of their CPU to other tenants. The others energize their feeders at the return, whatever the allowance.

## Roofline

With a tenth of the CPU time charged, half of the breakers are open after 6.0 s, and 97% after 8.8 s. That is the source loss delay of 5 s, the narrowband collectors and the travel. 2% are stuck.
So the leader has about 10 s for a target of 15 s, or 0.4 ms for each feeder. At `8cbb2449` a feeder cost 2.2 ms on the loop and 5.4 ms on workers in the first 15 s, and each segment was planned 14 times.
An open itself needs one status, one plan and one command. It waited for the rest because planning starts from dead segments, and those are logged in the turn of their region.

## The model

The figures come from `simulate` with one replica and no queries, in which each turn of the leader costs its CPU time, and each parallel stage its longest share on 6 workers.
It has 3,125 feeders, and each budget of a turn is divided by 8, so that the backlog has as many turns as at full size. The CPU time is multiplied by 6 for the full size, and by 18 for a machine a third as fast.
The 6 is below 8 since the machine was overloaded, at load averages of 50 to 140 on 32 cores. It was not calibrated. The harness was a build overlay, and is not in the repository. Each row is one run of seed 4402.

| seconds from the loss until 50 / 90 / 97% of the breakers are open | times 6 | times 18 |
| --- | --- | --- |
| `8cbb2449` | 27.6 / 35.6 / 37.9 | not run |
| the first three rows of the last table | 20.1 / 25.1 / 26.8 | not run |
| opens before the logging | 8.1 / 17.7 / 22.4 | 12.8 / 24.1 / not within 54 s |
| and areas with a closed breaker are planned first | 7.5 / 13.6 / 15.8 | 12.6 / 17.2 / 25.0 |
| and logged feeders' breakers open without planning too | **7.5 / 9.0 / 10.4** | **11.1 / 15.5 / 17.6** |

Main changed between the rows, so each includes a little of other work.

## Options

- **Cheaper records alone.** The loop would have to be more than five times as fast, and its profile is flat. A slower machine would still break the promise.
- **No record for a lateral.** Not built. Once a step's records of one segment are merged, starting the laterals' outages is 2% of the loop, and encoding and applying all entries 13%.
  Every reader of `Segment.dead`, the history and the stored format would change for less than that. So the state is no smaller.
- **Log the breaker's events, and postpone its feeder's outage.** Not built. It would show results in time. But the log could then hold an outage's events with no restriction, and each close, each
  operator's write and each new leader would need a barrier.
- **Postpone the logging of the breaker's status.** Chosen. A status that is ahead of the log is an existing state, in which nothing closes that switch, and everything else sees a late report.

## Decision

With a backlog and more than 10 lost sources, the replica stores the breakers' statuses at once. The leader logs them in the turn of their region, as before. Meanwhile it logs each lost source,
and opens a breaker whose unlogged events show only that loss. The open passes the ordinary checks of modes, tags and reclosing, and the controller refuses it if it senses voltage.
A failed open, and a status whose feeder is already logged as dead, are logged ahead of their region, 64 in a step. A step releases 1,024 opens, and takes one region while more are due.

**A wrong guess.** I expected planning to keep up with the feeders that were logged within the delay. They are a third of all, and the planner takes one round in a turn, so they were the last to open.

**Results.** At first the result of an early open was logged with its region. In a run at full size, 24,565 switches had moved 25 s after the loss, but only 2,371 plans showed as applied after 20 s, and 16,208 after 55 s.
So a plan whose only step is that open is now applied from the breaker's status, 2,048 in a step. The switch's record stays closed, with its command, until its events are logged.
In the model, with seed 5511 and the CPU time multiplied by 10, the audit had over 1,000 late plans before that change, and 47 after it. Main changed between the two. Those 47 were not traced.
An audit of the first 200 s of the earlier run, which include the first returns, found no other violation.

**Cost.** In that time, `last_known_position` of a breaker can be closed after a restart of every replica, although its plan is applied.

## Checks

The fuzzer's networks have no backlog. So a patched build held every report for 8 s after each breaker's, with and without the early opens, for `fuzz --ordinary --practices --with source-losses`.
Most such seeds miss a time limit either way. In 600 seeds from 770000 with the first version, and 400 from 771000 with the second, 299 breakers opened early, and two seeds were unsafe or wrong only with early opens:

- 770599 shrinks to the known limit of an unmarked backfeed, which the unpatched build breaks too.
- 771185 shrinks to a case with no lost source, in which a repair report ends the hold of a lateral whose fuse is marked open. Its cause was not traced.

With the early results, 300 seeds from 772000 had 150 early opens. Two seeds had a wrong estimate only with them, and two others only without them.
Of the first two, 772251 has no early open, and 772295 shrinks to a case with no lost source. Their causes were not traced.

## Cheaper observing

CPU time of 24 s of `grid-return` at 1,000 feeders, with a turn each 50 ms. Each is the median of seeds 901 to 903, with both sides run at the same time on the overloaded machine.

| change | the loop, s | planning on workers, s | trace |
| --- | --- | --- | --- |
| before, `713bed70` | 2.54 | 3.95 | |
| A segment's records are merged within an entry, and the indexes of ids are paged arrays. | 2.37 | 3.89 | same |
| Timers that arrive in order take constant time. | 2.28 | 3.92 | same |
| A lateral takes its supply path from its anchor, and an undisturbed fuse gets no record in a timeline. | 2.11 | 2.66 | same |
| On a later main: a feeder shares its loss clocks, and a lost source's outage gets its incident at once. | 1.45 to 1.35 | | other ids |

The last gains 2 to 7%. Sweeps of 300 default seeds from 781000, and of 600 as above from 780000 with no patch, had the same 17 failures before and after it.

In a blackout of 1,600 faults on 1,000 feeders, paged tables for the judge and finding unchanged sections on workers took the loop from 2.30 and 2.55 s to 2.09 and 2.48 s, with the same trace.
Dividing the judge's tasks by feeder, in the same commit, gained 1 to 5% of its CPU time, which is within the noise. Its cost is in the 27 examinations of a fault, each of which follows the whole outage.

## What stands in the way

- The model's backlog still lasts about 16 s, so the list of outages is that late. No stage of the loop is above a third.
- Judging costs 2 ms of CPU for each fault of a blackout. Only fewer examinations would lower that much, and none was removed.

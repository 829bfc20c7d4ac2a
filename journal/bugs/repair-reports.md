# Dating a repair report

## Problem

A repair report clears only the faults that provably precede it. At `ac84c17`, about 8 of 100,000 fuzz seeds left a repaired segment dead.
In seed 80298490 a report cleared too much, and a failed line test was repeated.

## What was tried

| commit | change | result |
| --- | --- | --- |
| `2f8204f` | A report keeps its arrival time, and is logged once the closes that it could race have ended. The answer names the segments that it may not have cleared. | Kept, with three regression cases. |
| `af40187` | A leader refuses reports for 200 ms after a stall. One had waited 7.5 s in a paused leader's socket. | Kept. Seed 80298490 passes. |
| `7fc5869` | A report for a live segment waits for a status, from beyond silent switches too. | Kept. |
| none | The simulated crew patrols again after an answer that names an uncleared segment. | Rejected in review. It changed the test driver, and not the product. |
| `b4bc111` | An open with a higher epoch than a failed test follows that test. | Removed. Its one case passed without it under 40 of 40 seeds. |
| `c3830fb` | The planner ignores an unanswered close that it counts as closed. | Kept. It fixes seed 80216328. |
| `859fc0b` | An unanswered close is void if its supply side stayed dead. | Kept. It fixes one case. |

The last two together changed no result in 2,000 other seeds that all had repairs.

## Waiting made it worse at first

With the first three changes, stranded repairs rose to about 4 in 10,000 seeds. A restarted leader has heard no controller, so it remembers
the time of a report, and anchors each cabinet clock to it later. The client timed out after 1 s and retried, and each retry replaced that time.
The first attempt was the one logged, and a later anchor cannot date it. Keeping the first and the last time cleared 59 of 82 shrunk cases.
A comparison over a few thousand seeds is too small to show such a rate.

## The auditor

It admits two more alternative histories. A repair between the start of an added fault and its trip may precede that fault.
A tie that reported the loss of supply may have been commanded for 5 s after its last status, instead of 2 s.

## What remains

- The remembered time is not replicated. If the leader changes before it hears the switches, the report must be repeated.
- A false flag at a stuck recloser keeps the segment behind it doubtful. With no line test, the repaired segment in front of it stays dead too.
- A silent switch may join the repaired segment to one that cannot be cleared.

Of 152 collected cases with a repair, 40 still end with stranded load. Not all of them have been examined.

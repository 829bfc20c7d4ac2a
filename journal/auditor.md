# The auditor

## Problem

`restore_s` subtracts the time in which no feasible path existed, so the auditor must know, at every moment and for every waiting segment,
whether some path passes a load flow. It has 10 s for the 90-minute storm, and it runs once for each fuzz seed. It may not reuse the planner.

## Choice

One replay of the trace, with a depth-first enumeration of paths for each dead region, pruned at the first broken limit. Each evaluation
subscribes to the feeders it read and the sources it solved, and runs again only when one of them changes. Conditions that do not depend on
switch positions (operability, majority) are interval sets computed up front, so a lost majority needs no evaluation: it is subtracted.

Evaluating everything after every record was built only as a cross-check, and was not timed. On 3,000 fuzz traces the two agreed on every
isolation time, and on every unblocked time to within the 1 s at which growing cold load is sampled.

The 90-minute storm takes 3.1 to 3.4 s, files included. No optimization was tried, since that meets the target.

## What the auditor got wrong

The randomized simulation found all three; the hand-written doctored traces had passed.

| false violation | cause | fix |
| --- | --- | --- |
| A failed plan "had every step reached" | A reclose added by amendment counted as reached, because the breaker had been closed earlier in the plan's life, before it tripped. | Two bounds on the time of reaching: the earliest possible to judge `applied`, a proved one to judge the 5 s rule. |
| The same, after a failed line test | The next plan closed the switch before the client's poll saw the first plan fail. | A failed test, or a successor's move, does not reach the step. Seeing such a plan as applied is now caught too. |
| A close without line test onto a "shown" fault | The fault's entry switch had no controller, so nothing could indicate it, and another fault masked it at the next boundary. | The boundary extends past closed switches with no controller. |
| A mode forbade a close from a supply-only feeder | After any unreported move by hand, the segments that a close affects were collected again, through the closed switch into its supply. | The move only removes segments from those that the close did affect. |

# Which status is evidence

## Problem

"No passage" clears a segment only if it describes this loss of supply. The randomized simulation found each
way in which my first rule, "sampled after the last logged energization", was not enough. Most showed only
with the line test off, which is why it is drawn.

| Counterexample | Change |
| --- | --- |
| A close, a trip and both reports were delayed, and a status from the first outage cleared the segment | A status must show the latest loss that any neighbour reports. A new loss on a dead segment starts a new outage. |
| A zone's own internal switch counted as its exit | Only passages across the zone's edge count, and entries must not outnumber exits. |
| Zones merged across an in-doubt tie, and mixed two outages | Zones join only through switches read back as closed. |
| One repair cleared a zone that held two faults; one fault was then energized 15 times | Such a zone is `unproved`, and needs a line test. |
| A second fault of the same trip lay behind a silent controller | The same. |
| A contradiction on one feeder made a located fault on the next doubtful | Doubt crosses neither an open tie nor a tripped switch, and stays in one incident. |
| A crew's close made a faulted segment live for 80 ms, which cleared it | A known fault is cleared only by 500 ms of voltage. |
| A segment behind a silent open switch was taken for live, and lost its repair | The repair's time is kept, and covers any loss that began before it. |

Three of my fixes made things worse before the next run showed it: taking any new loss as proof of a close
(64 of 12,000 seeds), not counting a sectionalizer's unseen close and reopen (3 of 12,000), and requiring
sustained voltage for doubtful segments too.

## Where the promises conflict

Without a line test, promises 1 and 6 cannot both hold behind a silent controller. Take a feeder with a
silent lateral switch and a fault further down the trunk. The reports are the same whether or not the lateral
has a fault of its own in the same trip. Reclosing breaks promise 1 in one case, and waiting breaks promise 6
in the other. Fenmark waits.

After an election that may have lost entries, a silent tie may be closed, while promise 6 counts it as open.
Fenmark proves it open where it can: by a live and a dead side, or because both sides have proved supply paths
and no leader admits a loop. Otherwise it waits.

## What is left

A switch latches only its latest passage. If a crew closes by hand onto the outage before the first reports
have reached a majority, the second trip overwrites the evidence, and can mask a fault that the first showed.
That was 2 seeds in about 92,000. A history of passages in the switch would close the gap.

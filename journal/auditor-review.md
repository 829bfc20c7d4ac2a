# An independent check of the auditor's changes

Three commits (d9b5e50, cfe6cea, 6a288f9) had made the auditor more lenient with no second reader. A reviewer who wrote none of
the auditor read them, and the later 8725ddd, c26f0f1, 43438ac and dbc0e02, against the promises. The question for each was
whether it could hide a violation. The reviewer then audited 29 doctored traces, among them controls that lack only the excuse.

## The three earlier commits

| commit | verdict |
| --- | --- |
| d9b5e50, a fault is located only once a majority could hear it | **It hid violations.** With slow disks, a 1 s uplink outage 40 s after the isolation made the fault unlocated, and excused a line test against it. Fixed in 43438ac. |
| d9b5e50, a repair report permits another test | Sound. A report for a segment outside the test permits nothing. A late report of an earlier repair does, but the supervisor cannot tell it from a new one. |
| cfe6cea, a crew may undo an applied step | Sound. The position was reached before the plan was seen as applied, and a move by hand 10 s before the plan is still a violation. |
| 6a288f9, indicators extend past switches with no controller | Sound as rewritten in 8725ddd, where two faults in one such zone are both shown. |

## The later commits

| trace that passed | state |
| --- | --- |
| A crew opens a switch, and a tie then energizes the tagged segment behind it, or overloads its feeder. Undoing the open made the close impossible, which was taken as safe. | fixed in 43438ac |
| A record says `probe`, and nobody asked for one. It excused a test against a located fault, and a close while closing was stopped. | fixed in 43438ac |
| An operator aborts a plan on one feeder, and 3,000 kW stay dead on another. | fixed in 43438ac |
| A close by hand, long reported, excuses a later automatic overload at a forecast step. | fixed in 43438ac |
| A close with a stale epoch reaches the mechanism, and an interlock stops it. | fixed in 43438ac |
| An answer omits its switches. | fixed in the client, d834c58 |
| A switch is operable for 4.8 s after a trip and then falls silent. Its segment counts as undecidable. | open at d834c58 |
| A segment is undecidable for an unreported test by a tie that no plan ever named. | open at d834c58 |
| A probe of one segment excuses a test of another. | open at d834c58 |

The reviewer played the first five again after their fixes, and each is now a violation. Three traces in which an idle
supervisor hears from every switch are all violations, so inaction alone is not excused there. The check is by reading and by
example, and does not prove that no gap remains.

The reviewer also read 194ddde, which follows the rule of dbc0e02, and ea48eb8, which evaluates blocking less often. On the
traces of 600 fuzz cases, the auditors before and after ea48eb8 gave the same numbers of violations and the same stranded and
undecidable load. One case's samples differed, the first of them by 0.08 s in the stricter direction.

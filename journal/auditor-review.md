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

## A second review

Another reviewer, who wrote none of them, read the auditor's commits from 10be032 to 9914f84, some as diffs and the rest in their
resulting files. The last two open rows above are closed by 10be032. The first stays, since the promise binds only operable switches.

| commit | verdict |
| --- | --- |
| 3610145, 79fd5d4: an indicator that was wrong in an overlapping trip excuses a close | **They hid violations.** [The oracle](estimator-oracle.md) showed that the estimator could avoid those closes. Without the excuse, 9,000 fuzz traces had no further violation. Reverted in aa1e60b. d6bd78a keeps it only for a fault's own missed passage in a loop, which is sound. |
| ae37619: another history may lack a line test that the model denies | **It hid stranded load**, since the switch reports its test. 9914f84 makes it a label. |
| 398003d: another history may reorder events | Its tolerance covered the contacts of every switch. Narrowed in 9914f84. The window of 4 times `sense_ms` is a worst case, so a few orders that the readings did prove are still excused. |
| f813427, e5ae71b, 5173a5d: fewer evaluations | Sound. An auditor that evaluates everything after each record gave the same violation counts and the same stranded and undecidable load on those 9,000 traces. In 7, `restore_s` differed, and the faster auditor's was always the longer. These traces are too small to use more than one shard. |
| fc43757: the crew reports its whole zone | No gain in a measured time, since those segments were blocked. `fuzz` now seldom leaves a zone partly reported, which the oracle does. |
| 919427d, ae888a8, 4c9f10b, ded770f, a6594a7, 0ce4f60, dd2c52b, a41948e, a53aa56, d32e913 | No gap found. |

The same reader checked the simulator's changes. 11bd0dd dated a kill of several replicas by the first signal, so a second could die
up to a second after its record; fbce8fb fixes that. No gain or gap was found in these:

- The plant, the radio and the driver: aa9f8c8, b089bd3, 1d70b00, 902e5d3, 5d932dc, 7cd39bc, eeb64c4, d834c58, 5ed1ed1, 917a727, aec7e4c, and the switches' event log.
- The generator and the draws: b837a4c, f999c26, 84302f9, fb0b376, b13afc8.
- Stories and other checks: 1cccd5f, 2cf6baa, 79b9cf8, 2e8a389, 3f0234b, 29398be, d550eff. Two commits expect less than before, for stated reasons: 343744c and 9814064.
  Since 79b9cf8, the four stories of a mode change may never plan their transfer, so a direct test now checks the mode at its release.

a5fb01d stopped following a loss through an unverified tie, and the estimator then took that as proof that nothing had tripped. Fixed in ba4b5a3.

## A third review

A third reviewer, who wrote none of them, read the remaining commits up to d4bc038. The check was by reading alone.

| commit | verdict |
| --- | --- |
| d6bd78a: a passage missed in a loop's first trip | The rule is sound, with one narrow gap. The miss has no expiry, and only a trip of the fault's nearest protection clears it. If the second supply ends in another way, a later trip with correct indicators does not show the fault. |
| d4bc038: only affected segments count against a mode | Sound. It removes only segments that the move neither energized, tested nor interrupted. |
| 0800320: no excuse by the stated cause | Sound in its verdicts. The replay of counterexamples, which can only add failures, was not read. |
| 1fdea57, b342dc7, d550eff: the estimate contains the truth | They only add failures, so they hide no violation. The position check exempts a switch from a move by hand until its next commanded move, even once it is reported. |
| 6ac1823: a complete group resumes with no witness | Sound. Every log is known, and the votes are unproved, so the leader takes each open switch as in doubt. |
| 953fcef: a voltage test gets a higher load | The old load stays as a case, and a new test compares the bound with every set of opens. |
| b9e0b5f, 5dc343d, 504f87e, b7708b6, fbce8fb, and the simulator's part of d586212 | No gap, and no gain that real equipment would not give. |

## A fourth review

A model that wrote none of them read each change to the auditor, the other checkers and the simulator after ac84c17. The first verdicts on the commits up to
65696ba were lost before they were recorded, so those commits were read again after they had landed. Six doctored traces, each just outside one of their new excuses, all gave a violation.
The later commits were checked by reading alone.

| commit | verdict |
| --- | --- |
| 01655ff, f370b02, 65696ba, and the simulator's option in a6b30e0 | Accepted. They only add failures. f370b02 closes the gap that the third review found in d6bd78a. |
| 6f31707, b4998a5: when a silent tie may have failed a line test | Accepted. A plan must have named the close, and the tie must have been reachable shortly before and silent since. A tie that lost its radio 6 s before the fault excuses nothing. |
| d0ffc7e, 388702f: the indications of an earlier trip block a segment | Accepted. The earlier trip lies within `sense_ms` on the same path, or cut another supply of the same fault. Correct indicators, a trip on another feeder and the loop of an earlier fault excuse nothing. |
| dc9a69e: an inoperable boundary switch extends the isolation limit | Accepted, as the promise's wording allows it. The limit is generous: with a dead controller on a 4 s switch, a fast switch behind it may open after 5 s. After 6.1 s it is a violation. |
| 578ed98: the hold of a refused plan | Accepted. It excuses only stranded load near that plan, and no later outage. It may cover segments that the plan did not serve. |
| 611255c: a repair within the trip time | Accepted. The window grows by `trip_ms`, and the other history must still agree with every witness. |
| 3cdea90: the truth monitor uses only the leader's evidence | Accepted on condition that the planted defects are still found. The auditor is unchanged. Both excuses read the leader's own log and have no time limit, so a loss count that is logged too low, or a close by hand that is never logged, turns that comparison off. |
| 7336322, 12c6ea8: holds that an operator's open begins | Accepted. They add a check of forbidden moves. The new excuse needs an unrefused request to open that switch, and covers no safety promise. A request whose plan has failed still excuses a trip in the next 10 s. |
| 4b2fd26: a story's expected outcome | Accepted. It now requires one more segment to have supply. |
| The simulated crew patrols again after an uncleared report (never on main) | **Rejected.** A scenario's `repair` is one report. A crew that repeats it until the supervisor agrees would hide every report that the supervisor wrongly ignores, and no real patrol takes 5 s. |

### Equipment settings that the fuzzer seldom draws

| finding | evidence |
| --- | --- |
| 4b2fd26 lost the limit of three energizations when protection took 320 to 500 ms and the setting was 20 ms. | Fixed in a6b30e0. Its case was played with 8 trip times from 300 to 500 ms, 5 seeds and 2 radios: all 80 pass, and 76 fail with the fix reverted. 4,000 random seeds with such trips found it in neither build. |
| With `trip_ms` below `sense_ms`, a tie closed onto a hidden fault, a recloser tripped, and the leader closed that recloser onto the shown fault. | No failure was needed, and ac84c17 has it too. With 20 and 60 ms, 3 of 12 seeds broke promise 1 before 126b4f4, and 0 at 4930b6d. |
| A failed line test strands a healthy segment. | **Open.** Every shrunk case has a `sense_ms` of 200, and the fuzzer draws at most 60. The cause was not diagnosed. |

The last two came from a temporary feature of the fuzzer, which drew `trip_ms` from 1 to 500, `sense_ms` from 0 to 200, `open_ms` from 1 to 1,000 and `close_ms` from 1 to 2,000.
It ran with storms, hidden faults, failed indicators and missing line tests, on the 8,000 seeds from 9300000.

| commit | promise 1 | wrong estimate | stranded or untested suspect |
| --- | --- | --- | --- |
| f8fbbdd | 4 | 5 | 45 |
| 4930b6d | 0 | 0 | 49 |

The fixes were made with cases from the first row at hand, so the second row is no independent sample.

# Recounts

**Problem.** After [the switch-over](../estimator-switch-over.md), 28 of 14,340 default seeds failed, half of them with a wrong estimate or an unsafe close. The pooled p99 seemed 5 to 12% worse.

The oracle had confirmed `internal/evidence`, and nearly every failure lay outside it. The judge counted a restriction again at each event, with inputs that had changed meanwhile,
and its own rules read flags of another time. A model traced each shrunk case with a dump of the zone's terminals at every count.

## Causes

| Cause | Fix | Regression case |
| --- | --- | --- |
| The rule for a missed exit took the exit of a later or a second trip. | Removed. The oracle's survey finds a missed flag once it rules out suppliers by their reports. | `missed-exit-of-second-fault` |
| A loop counted as balanced by an exit that was 46 s old, or with no flag at all. | Only recent flags count, and there must be an exit. | `old-exit-balances-loop`, `early-tie-mark-doubts-located-fault` |
| A new leader has no lower bound on the local time of a release, so each later close counted as closed at the trip. Its extra suppliers made and hid contradictions. | Log time orders the release after the loss. | `model-change-raises-restriction` |
| Any later event, and each election, counted a located fault again with wider bounds. | Only a report of the outage's own time does. | `election-locates-doubted-fault` |
| A replaced cabinet's record hid the loss that the new one held. | The record with the loss is read. | `replaced-record-hides-entry` |
| A supply that tripped before it had lasted opened no restriction, since its segment was still logged as dead. | A sensed supply is a doubt too. | `trip-before-reported-supply-lasts` |
| A segment behind a fuse was cleared by a later outage of the trunk, by a trip with no flag, or before its supplier's passage was examined. | Each is refused. | `later-trip-clears-blown-recloser`, `late-passage-behind-manual-recloser` |
| A supplier that was only possible cleared a zone which a manual switch had supplied. | The reports narrow the suppliers of a zone that is not enclosed. | `unproved-election-clears-marked-off-fault` |
| A silent segment took its neighbour's supply for its own, across an unmarked open. | Not if its record was dead during such a supply. | `unmarked-open-before-empty-battery` |
| A close in doubt reopened a cleared segment, which then inherited the entry that its proof had settled. A heartbeat cleared it again, with nothing in the log. | That entry stays settled, and a heartbeat that changes a final verdict is logged. | `unanswered-close-reuses-settled-entry` |
| A silent segment had an unseen reclose and shared its loss. The second doubt replaced the first, and it stayed clear. | Both together need a full proof. | `unseen-reclose-clears-silent-zone` |
| After a stop of the clocks, a stale lower bound showed the protection upstream as live during the trip. | No time bound stands in for a report that is still to come. | `clock-stop-behind-late-report` |
| After such a stop, an earlier repair report seemed to follow the trip. | The present reading dates a moment only since the last stop. | `clock-stop-redates-old-repair` |

`isOutlastedBy` and `isBypassedLater` had been suspected of the new leader's contradictions. No traced case came from either, so `mayMixTrips` no longer holds them back, which restores `seed-930024215`.
It stays as a second guard for the contradictions between flags. It is partial: it misses a later trip whose lower time bound is unknown.

The most frequent cause of stranded load was a closed mark just after an election. It imposed its fault across every controller that the new leader had yet to hear. The counts now decide there.

## What failed

- **Trusting a time bound only after the switch had answered a later poll.** The wrong bound came from a supply that had already ended, and from logged anchors. It also cost a round trip.
- **Taking the cabinets' detection as the time of a stop.** With the field down, that came 25 s late, and voided a true repair report. The wall clock's jump dates the stop where there is one.
- **Giving a trip that lies within a window of two losses to the first.** `slow-sensors-strand-first-segment` still failed under 4 of 40 seeds, so it was dropped.
- **Advancing a segment's proof when its cabinet is replaced.** On paper it clears a zone whose unseen trip is reported later. A new cabinet is instead a witness for the supplies that began after its start.
- **A cache of the closed components, built at the same time,** assumed that only two bounds of a view decide which switches were closed. With the third, a supplier vanished, and one regression case closed onto a fault.
  The rule had then taken that switch's own trip for an exit, despite its flagged entry. Both are fixed.

## Sweeps

Each row is a range of new default seeds, rounded down to 500. Every wrong or unsafe seed is fixed, the last one [later](recounts-again.md).
The others are nearly all stranded load, 116 in 100,000 in the last row. Those that were traced mostly followed new cabinets, or an election that proves nothing. The last row's were not traced.

| Build | First seed | Seeds | Unsafe or forbidden | Wrong estimates | Others |
| --- | --- | --- | --- | --- | --- |
| 38e36748 | 30000000 | 2,500 | 3 | 2 | 1 |
| About 1d469a0a | 30003600 | 2,500 | 1 | 4 | 1 |
| Between those and 987525a4 | 30006200 | 4,500 | 0 | 1 | 6 |
| The same, later | 30011000 | 6,500 | 0 | 2 | 3 |
| About 987525a4 | 30018000 | 7,000 | 0 | 2 | 7 |
| With the shorter wait below | 30026000 | 8,000 | 0 | 1 | 8 |
| 2d39527e | 30035000 | 9,500 | 0 | 0 | 11 |

The goal is no wrong or unsafe seed in 200,000, and at most 47 others in 100,000. Neither is met or shown. A seed takes 0.23 s of CPU time, so that sweep needs 13 core-hours.
The oracle passed with four steps just before 987525a4, on 681,615 histories.

## The pooled p99

These are simulated storms 1 to 10, against `bf84d1c9`. The interval holds 90% of the ratios when the storms are resampled.

| Workload | Build | p50, s | p99, s | Ratio of the p99 |
| --- | --- | --- | --- | --- |
| `leader-kill` | old, 987525a4 | 0.835, 0.851 | 2.25, 2.23 | 0.95 to 1.07 |
| `no-line-tests` | old, 987525a4 | 0.856, 0.856 | 3.60, 4.04 | 0.93 to 1.33 |
| `no-line-tests` | old, with the fix below | 0.856, 0.854 | 3.60, 2.74 | 0.67 to 0.90 |

Ten storms cannot resolve 10%: one storm's ratio ran from 0.58 to 1.56, since a few feeders with many faults make its tail. In the samples that were traced, the verdicts came within half a second.

One cause was systematic. After a brief supply, an untested close waits while a segment of its feeder has just changed. Each deferred report of a passage counted as a change, so a long feeder waited 3 to 4 s.
The old build had that rule too. The wait now ends once the records show a lasting supply. The last row has other changes of the supervisor too, most of them for reclosing, which these storms lack.

With line tests, the p50 is still 16 ms higher, and with none it is equal. The old estimator probably allowed a test earlier, where a segment is now pending until its own switches have reported. That was not confirmed.

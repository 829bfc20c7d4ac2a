# The plan for replacing the estimator with the count rule

Nothing here is built. [Counters](counters.md) has the rule, its oracle and the results of shadow mode. `internal/check/shadow` is the model for the
leader's part: each duty below marked (S) is one whose absence cleared a shown fault there.

## The field link

The controller runs an `evidence.Tracker` over the readings, the replayed ones included. The switch retains 32 events, so a restarted controller recovers
about five losses. If the replay does not reach event 0, its counters start at the oldest event, as after a gap, and prove nothing earlier.

| New group of a status | Fields | Sent |
| --- | --- | --- |
| `Losses`, for each side | `SuppliedAt`, and each `Loss` after the count that the leader has acknowledged: two ages in ms, four bits each for the concurrent and preceding passages of each direction, `EarlierPassageAt` as an age, `HasTripped`, `WasClosed` | until acknowledged |
| `Passages` | `FirstSequence`, three passage counts, `TripCount`, the age of `LastPassageAt`, and `FlagResetAt` for a latched indicator | on a change |

A loss should take about 12 bytes, and replaces the three to five events that a trip sends now. A count that exceeds four bits must saturate, and read as unbounded.
The grant asks for the groups, as `reports_isolation` does, so an old controller sends neither. For such a controller the leader runs the `Tracker` over its events.
Events stay on the link for command results, failed tests, holds and the history. The new groups change every trace, so they are one commit, with the pooled benchmark before and after.

## The log, format 5

| Record | Fields | Replaces |
| --- | --- | --- |
| `Counters`, for each switch | `evidence.Counters`, less the losses that every segment beside it has settled; the status's cabinet time and its two bounds in log time | `Observation`, `Anchor`, the loss offsets, `examined_sequence` |
| `Switch` | for each side, `closed_until_ms`, `supply_until_ms`, `protection_until_ms`, written only when a role ends; the `LateralBaseline` | `sighting_dropped_ms`, `closed_since_ms` |
| `Segment` | `energized_by_ms`, `proved_ms`, and a `Baseline` for each terminal of its zone | `Finding`, `condition`, `repaired_ms`, `assumed_supply_ms`, `lost_test_before_ms` |
| `Restriction` | `id`, `kind` (outage or doubt), `segments`, `opened_ms`, the last `Reason`, `is_located`, `supply_count` | the verdict |

`LateralIncident`, `FailedTest`, `Sighting.unexamined` and `held` stay the records that they are. Bounds are logged only with a change of the counters. A later heartbeat may
tighten them in memory, and a new leader waits for its first statuses. Use a status's bounds alone, and only if `IsStatusDated`: merging them with older ones spread the error of one stopped clock (S).

## The leader

An outage restriction opens in the entry that logs a loss at a terminal, or that infers a segment dead. A doubt opens when a segment may have been energized unseen:

- a close ends with no answer, or is still in doubt when a switch behind it trips (S);
- a recloser is open in a sequence;
- a lost source is still connected, since its return needs no command (S).

A doubt that the switch's own events refute, such as a failed line test, changes nothing. Without that, 30% of the outages were cleared over 50 ms later than today.

A zone is judged when a terminal's status changes, when a poll answers, and when a silence timeout ends. An `Incomplete` verdict polls the terminals once, and nothing else is periodic.
The zone is the one since `FindEarliestLoss`, so a fuse that is marked open afterwards still joins it (S). The roles come from the logged positions, which hold until a change is logged, also with no leader (S).
With an indicator marked bad, judge with and without it, and take the higher verdict, but at most `Suspect` from the mark.

| Proof | Ends the restriction when | Logs |
| --- | --- | --- |
| Balanced counts | `Judge` gives `NoReason` | `SettleAll` for the segment's own terminals |
| Lasting supply | a terminal of the segment shows one, or one of its section if it has none | the same |
| Passed line test | the close's epoch is read back closed | `SettleBefore` its release, for the segments that it provably reached |
| Repair report | it names the restriction, and nothing has energized the segment since its arrival | `SettleBefore` its arrival |

`is_located` outlasts `HistoryMissing` and `SwitchSilent`. Only a proof or a `Contradiction` ends it. A cabinet that starts in an outage with no restriction gets its baseline at once.
A segment with no terminal that a supply through a manual switch has cleared must regain its restriction if an open mark shows that it was cut off. The rule cannot see that, so keep `assumed_supply_ms` until orders replace such marks.

## Admission and the planner

`View.CheckEnergize`, `CheckJoin` and `NeedsLineTest` read the restrictions of the segments, and build no estimate.

| Highest restriction | A close with no line test, or a dead close | A close with a line test |
| --- | --- | --- |
| none | yes | yes |
| `Suspect`, or three brief supplies | no | yes |
| `Incomplete` or `Located` | no | no |

Failed tests, lateral incidents, holds, tags and orders refuse as they do now. The planner takes the same three classes. Possible positions are the record, the commands in doubt, reclosing and orders.

## Order of the commits

1. The two groups on the link, and `Counters` in the log. Shadow mode then reads those, and loses its own trackers.
2. Roles, `energized_by_ms` and restrictions, logged beside the findings and read by nothing. `supply.View` moves to the counters first.
3. Admission takes the stricter of the two. This is safe by construction, and shows the stranded cases on the real audit, which shadow mode cannot.
4. `JudgeLaterals` opens the lateral incidents, one for each `LeftOverCount` that no loss explains.
5. Admission and the planner read only restrictions. Delete the files below, and `internal/check/shadow`.

| Goes | Lines |
| --- | --- |
| `estimate`: `anchors`, `briefoutage`, `carried`, `cause`, `energize`, `laterals`, `lateralincidents`, `loss`, `losttest`, `partialcount`, `passage`, `passedtest`, `sag`, `unmeasured`, `verdict`, `zone`, and its oracle | 2,850 without the oracle |
| `observe`: `anchors`, `compact`, `findings`, `unproved`; `term/findings`, `state/findings` | 730 |

**The count rule does not replace the rest.** `origin` (who began an outage, for holds), `inference` and `position` (silent switches), `failedset` (what a test reached), and the dead time for cold load
use `history`, `timeline` and `eventorder`: about 2,700 lines. Until each has its own design, keep the last 32 events of a switch for them, with no compaction. Holds are the hard one, since promise 8 needs the order of an open and a trip.

## The migration

The first leader of format 5 converts the state in one entry. It feeds each logged `Observation` to a `Tracker`, and then:

| Format 4 | Format 5 |
| --- | --- |
| A dead segment with a `Finding` or `condition` of in zone, faulted or suspect | a restriction with `is_located` |
| Any other dead segment, a `Finding` above clear, or `lost_test_before_ms` | a restriction with no baseline: `Suspect` until a proof |
| `repaired_ms` | `proved_ms` |
| A live segment | nothing: its next status shows a lasting supply |
| Holds, tags, failed tests, lateral incidents, orders | unchanged |

Every role starts as possible until the time of the migration, unless the switch has been open since before the segment's outage. Formats 1 to 3 pass through the existing upgrades first.
A dead segment that was clear keeps that only if its converted events prove it again, so an upgrade in a storm can cost a line test.

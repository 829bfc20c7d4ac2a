# One answer for the positions of a switch

## Problem

Admission knew that a switch under an order may be in either position. Reclose blocks, fault location, lateral
incidents, repair reports and allowances each read the recorded position. An open mark counted as a fact, and each
consumer had its own exception for an early one. Testers (models) showed six ways to energize a tag or a fault, none of
which needed a failure. Each earlier fix had changed one consumer.

## Design

`State.GetPositions` gives the possible positions: both under an order, with a close in doubt, and with an unproved open
mark. `MayConduct` and `MustConduct` read it. `State.ListReachedTags` is the walk from a supply to the tags, and
`Walker.ListPossibleSupplyPaths` the walk from a segment to every source.

The state of a mark is a field of the switch's record. Its sighting could not hold it: compaction drops a sighting
once both sides are live, which is exactly the state after an early mark, so a timer would have settled it.

A reading proves an open if two controllers keep different voltages on its sides beyond the last change of both. One
pair of reports is not enough, since those of one trip arrive in any order. A later open mark of a switch between them
withdraws that proof, since its open may have caused the readings. The check of positions in `fuzz` found that, with
seed 820000693.

Admission treats an unproved mark like an order's switch, with three differences:

- A live far side is no hazard, since the dead near side then shows the open.
- A hold beyond the mark is none either. If the switch is closed, no person has de-energized that side. Otherwise every
  pulled fuse would keep its trunk dead after the next trip.
- The close does not list the far side as energized. Approvals and the count of untested supplies read that list.

A refusal names the first mark that it needs, found by bisection. The planner then counts that switch as closed for the
rest of the outage, and so tries other ties and smaller pickups. The cause `open_mark` is given to what a second plan,
with every mark proved, would restore.

## Options that were not taken

These were rejected by reading, and not built.

| Option | Why not |
| --- | --- |
| Add orders and marks to `MayBeClosed` | About 70 callers use it for the working assumption, such as which segments an open interrupts. |
| Let the planner see every unproved mark as closed | The hold behind a mark would exclude its whole section. |
| Take a repeated mark as the attestation | A client's retry looks the same. |

`IsOpenMarkContradicted` stays in admission. It covers a false attestation and a close with no mark, which no
announced position does.

## Cost

`fenmark bench hurricane --mode simulate --runs 2 --seed 530001`, on a shared machine. The second row is main with every
change of the same day, so it does not isolate this one.

| Code | restore_s p50, p90 | Avoidable minutes | Worst stranded kW | Needless operations for each momentary outage |
| --- | --- | --- | --- | --- |
| `ec8eac45` | 28.3, 61.3 | 1.19% | 11,140 | 0.037 |
| With possible positions | 27.8, 59.0 | 1.12% | 11,120 | 0.053 |

`ice-days` and the operators' writes were not measured.

## Open

- **`late-open-mark-needs-needless-attestation`.** Only readings after a mark prove it. If an outage precedes a late mark,
  the earlier difference of the voltages is not used.
- The count rule and lateral incidents read an order's positions, but still take an open mark as open. A sensor behind an
  early mark makes both sides suspects by an older rule. With none, the far side [needs a line test](bugs/early-open-mark-of-fuse-clears-fault.md) after each outage that the counts do not clear.
- A tag behind an open mark and a closed motor switch keeps the near side dead with the cause `close_refused`. The planner
  does not open that motor switch.

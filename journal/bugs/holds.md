# Holds that race a trip or a close

## Problem

A hold keeps dead what a person de-energized. It was set once, from the positions logged when the open arrived. The auditor reported
a hold that was too wide as stranded load, but checked a narrow one only at a switch that was opened by hand.

## Changes

| commit | change | evidence |
| --- | --- | --- |
| `578ed98`, `65696ba` | The auditor derives a refused plan's hold from what had been reported at the write. | It counted correctly held segments as stranded. |
| `388702f` | The auditor counts the indications of both trips of a loop. | It read only the second. |
| `fe9866e` | An operator's open takes a hold even if a trip or a grant moves the switch first. | The plan showed as applied, and automation could close the switch again. |
| `7336322` | The auditor follows that rule, and reports an automatic close into a person's outage. | With `fe9866e` alone, 23 of about 230,000 seeds failed on an operator's open; all 23 now pass. The two halves should have been made together. |
| `011c07a` | The survey of an area extends a hold over a close that is reported late. | The story `crew-open-behind-a-late-close` closed a tie into a crew's outage. |
| `89964d4` | A hold outlasts a trip behind an unreported close. | Found by the new check: a refused close ended a crew's hold. |
| `8c198a2` | An outage with a sag and no reported open is not held. | Seeds 81294323 and 81415063 (a blown fuse marked as open), and 81055291. |

## What failed

- **Extending a hold to each segment whose outage the held switch began** stranded load in 1 of 6,000 seeds, and in 3 of 15,000 with fewer
  features. The breaker that a crew opens may have tripped for an earlier outage that has not ended.
- **Requiring the same trip as well** still failed 11 of 42 plays of that case, since a loss may pass through a close in doubt.
  The hold now also needs logged closes all the way, and all 42 pass.
- **Requiring a hold of every segment that a crew cut off** failed 5 of 5,000 seeds with `crews` and `operators` drawn at probability 0.9. Of four shrunk cases, one was
  the defect of `89964d4`. In three, a trip followed the open by 4 to 67 ms. A hold there would also hold what a trip had cut just before
  the open, against promise 6, so `12c6ea8` requires none within the ordering window. Then 7,000 such seeds had no forbidden move.

## What remains

- The rules that revised a hold are replaced: see [hold-dropped-after-partial-resupply](hold-dropped-after-partial-resupply.md) and [K6](k6-missed-holds.md).
- A close by hand supplies the segment of a vanished fault for 125 or 209 ms before another trip (81013017, 81045247). The auditor then counts
  it as healthy, but the estimate needs a supply that outlasts the slowest trip.
- After a close by hand and two or more faults, the estimate is wider than the auditor's (81400045, 81404783, 81432729, 81473770, 81485299, 81493175).
  The last four passed at `011c07a`. Since `eff47e3`, an exit in a possible loop clears a segment only if no earlier trip can explain it.
  That rule protects promise 1, and was left as it is.

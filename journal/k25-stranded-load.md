# K25: healthy load stays dead (open cases)

Found by `fenmark fuzz`. Each case is expected to fail in `TestRegressions` of `internal/check/fuzz`. A patrol's repair report is the remedy.
Others were fixed: see [a passed line test](passed-line-test-proves-nothing.md) and [two trips in a loop](two-trips-in-loop-strand-segment.md).
[Late restoration by cause](time-limit-seeds.md) has the cases in which the auditor was wrong, and more open ones.

## The close is unsafe in a history that the auditor does not build

These histories are derived from the traces. The plant has not confirmed them.

| case | what happens | the other history |
| --- | --- | --- |
| `seed-31000412` | A stuck tie falls silent after its close is released. Its supply side then trips, and the breaker has no line test. | The tie closed, and the segment behind it, whose switches are all silent, had a fault in the same trip. |
| `seed-930024215` | A temporary fault goes. A crew supplies its segment for 144 ms, until another fault trips. | The located fault is still there, its recloser needs longer than that, and the indicators on its path missed. The auditor assumes the exact trip time. |
| `seed-7310113` | The controller between two segments is paused at the trip, and its cabinet is replaced. | Fixed by [late-report-after-new-cabinets](late-report-after-new-cabinets.md) or a change beside it; not bisected. |
| `silent-switch-beside-loop-trip` | A loop trips, and a branch with a silent switch loses supply. No switch has a line test. | A second fault lies behind that switch, and an indicator further up missed. The auditor builds no history for a trip in a loop. |
| `silent-recloser-in-transfer` | A recloser's controller dies just before a return to normal interrupts its segments. The switch that should pick them up has no line test. | The recloser tripped on a fault behind it just before the open, and the indicators above it missed. |

## The close is allowed, but was not made so

In `seed-930066923`, a recloser falsely flags current into a segment, none leaves, and the breaker upstream trips. Only a switch with no line test reaches the segment.
The auditor infers that the flag is false, since the recloser would have tripped. A recloser that fails to trip first gives the same readings with a real fault, so the leader does not close onto it.

## Not traced to a rule

- `repair-before-tie-removal`: a repair is reported while the segment's controllers are paused, and the model then loses its tie. The late report of the trip places the fault again.
- `hand-close-within-sensing-of-trip`: a crew closes a tie 31 ms after a trip, within `sense_ms`, and it trips again. A segment that both currents passed stays unproved.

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

## A repair report cannot be ordered after a trip that is reported late

A report clears only a trip that provably preceded it, which needs a reading of a cabinet's clock from about that time. A second report is the remedy.

| case | why the reading is missing |
| --- | --- |
| `repair-before-tie-removal` | A model change starts the paused controller's record anew, without its readings. |
| `repair-before-trip-report-and-failover` | The leader that took the report had heard no controller, and failed before it did. |
| `repair-after-suspend-of-all-replicas` | The replicas' clocks had stopped for 9 s since the last status. |

The reading could be computed back from a later status with the wall clock. That was rejected: if a suspend stops both clocks, a fault that began after the report would count as repaired.

## The load is bounded from above, and the auditor knows its true value

| case | what the leader cannot know |
| --- | --- |
| `all-cabinets-replaced-in-outage` | No clock spans the outage, so the highest cold load applies. |
| `feeder-trips-before-first-measurement` | No measurement confirms the forecast on which the normal-state exception rests. |
| `load-rise-leaves-exception-unconfirmed` | A source's load rises just before one of its feeders trips, and the measurements do not confirm its exception. |
| `forecast-committed-after-its-step` | A forecast with only a future step keeps the highest scale that may be in force. After a failover, log time has not yet reached the earlier forecast's lower step. Give a step at 0 s. |
| `silent-hand-close-inflates-measured-load` | A silent tie, closed by hand, adds a feeder's load, which is attributed to the segment before it. |
| `silent-meter-keeps-earlier-load` | The load has fallen, but a silent meter's segments keep their last measurement. |

`load-increase-fitted-to-one-segment` is a real error. A feeder's load rises by 1.6, and the fit gives its first segment 5.7, and the next one nothing. No fix was tried.

## Other conservative rules

| case | what happens |
| --- | --- |
| `hold-returns-after-inferred-supply` | A released segment is inferred live, its controllers fall silent, and it counts as dead again in the outage that a crew began. Keeping the release across that inference could cover a crew's next open. Release it again. |
| `abort-of-transfer-holds-other-feeder` | The abort of a transfer holds the segments that wait for it, and the auditor allows a hold only around its switches. Release them. |
| `hand-close-reported-after-new-cabinets` | A late report of an exit does not clear a segment beside a close by hand, since the events that would rule out a loop are gone. |
| `unanswered-close-before-new-cabinet` | The only record of a possible test is destroyed, and the auditor's kind `replaced_cabinet` misses this case. |

## Not traced to a rule

- `hand-close-within-sensing-of-trip`: a crew closes a tie 31 ms after a trip, within `sense_ms`, and it trips again. A segment that both currents passed stays unproved.
- `hand-close-of-dead-tie-counts-as-loop`: a crew closes a dead tie 0.2 s after two trips, and a clear segment becomes unproved.
- `two-faults-in-loop-with-silent-tie`: two faults trip both ends of a loop at once, and the segment between them stays dead.
- `second-fault-before-blown-fuse`: a segment that is repaired stays joined to the fault behind a fuse that blew earlier.
- `indicator-mark-after-new-cabinet` and `indicator-mark-before-second-trip`: a mark makes a healthy segment suspect after two trips, and no switch that reaches it has a line test.
- `low-forecast-sheds-picked-up-load`: 2 s after a forecast of 1% is set, a tie of an overloaded source opens, and its segment stays dead.
- `hand-close-trips-beside-silent-breaker`: a close by hand trips a recloser while the breaker's radio is down, and the first segment stays unproved after it returns.
- `new-cabinets-as-paused-controllers-resume`: cabinets are replaced 0.3 s after their late reports begin, and a healthy segment beside a silent tie counts as faulted.
- `reclosed-lateral-unproved-after-later-trip`: a lateral with no sensor is opened and closed again, with both marks. After a trip 4 s later it is unproved, and no switch has a line test.
- `new-cabinets-beside-silent-tripped-recloser`: a recloser trips and stays silent, and its neighbours' cabinets are replaced. After a second fault and an unproved election, it is in doubt.
- `unmarked-close-then-trip-holds-load`: a crew closes a switch that stays marked open. A later trip holds its load again.
- `seed-300067732` and `seed-300074479`: the leader finds a rating exceeded by 3% to 4% where the auditor finds none. They have faults only, and a suspend of all replicas.

# Late restoration and isolation in `fuzz`, by cause

Found by `fenmark fuzz`, and sorted by a model. Each name is a case of `TestRegressions` in `internal/check/fuzz`.
One cause was a bug of the product: [a transfer behind a replaced fuse](transfer-strands-load-behind-fuse.md). The same sweep found [a suspend that shortened an outage](suspend-shortens-dead-time.md).

## The auditor demanded too much

Each correction has doctored traces on both sides of its limit in `internal/check/audit`.

| cause | correction | basis |
| --- | --- | --- |
| A model edit adds a manual switch, so its segment has no grant (`model-edit-removes-grant`). | No local isolation is required there. | Promise 6 needs grants. |
| A brief supply ends in a trip that masks the segment (`mark-between-two-trips`). | The earlier trip's zone still blocks it. | The definition of blocked. |
| A false flag and another trip's sag coincide with a commanded open (`false-indicator-during-transfer`). | The indicated segment is blocked. | The same. |
| The witnesses fall silent 0.5 s after a restart within a bare majority. | Their uplinks must last 3 s. | The exception for witnesses. |
| An old disk loses a plan before any client has seen it. | Its moves need no sighting. | Commands wait for no witness. |
| An open mark or an abort precedes a trip's report (`open-mark-before-trip-report`, `abort-before-close-report`). | A hold is allowed. | Promise 8 holds what cannot be ordered. |
| A cabinet is replaced during a close (`seed-7310065`). | The kind `replaced_cabinet`: the old cabinet's test failed. The plant confirms it. | Promise 1 wins over promise 6: the old cabinet may have failed the test, and a second close would repeat it. The definition of undecidable does not cover this, since that switch counts as operable. |

The first version of `replaced_cabinet` excused a segment that was stranded for another cause: any plan on the feeder counted. It now needs a close step of that switch, or a plan that had already dropped every step, which still does not prove a release.
`fuzz` therefore accepts this kind only if the leader knows of an unanswered close. `audit` alone cannot check that.

The shrinker also misled this work. It removed a move by hand and kept its mark, so several cases seemed to need a false mark. It now keeps both.

## Open

These are expected to fail. In each the product stays dead, and no fix was tried. The causes come from the traces, and most were not followed to a line of the estimator.

| case | what happens | remedy |
| --- | --- | --- |
| `mark-during-field-outage` | A switch is marked while no report arrives. Healthy segments of the earlier trip then count as faulted. | Patrol and report. |
| `marks-commit-in-reverse-order` | An open mark and a later closed mark wait for a majority, and commit in reverse order. The live segments behind that switch then back up no feeder. | Mark it closed again. |
| `new-cabinets-during-transfer` | A return to normal opens its tie before the leader has heard the new cabinets. They cannot date the loss, and no switch has a line test. | Patrol and report. |
| `second-trip-after-blown-fuse` | A breaker trips 1.5 s after a fuse behind it blew. A segment with no sensor before the fuse counts as faulted. | Patrol and report. |
| `false-indicator-on-stuck-switch` | A stuck switch flags falsely. The leader believes it, and the auditor reads only operable switches. | Patrol and report. |
| `two-faults-after-hand-closed-tie` | A crew closes a loop, and both feeders have a fault within 0.4 s. No switch has a line test. | Patrol and report. |
| `brief-supply-keeps-switch-held` | An operator's close supplies a held feeder for 1.3 s. The breaker that the operator had opened stays held. | Release. |
| `operator-open-outlasts-hand-close` | A crew closes a held breaker onto a fault while its controller is down. The late report of that supply ends no hold. | Release. |
| `hand-close-joins-held-outage` | A crew joins a feeder with an unreported trip to a held one, and all of it is held. | Release. |
| `silent-recloser-after-restart` | A silent recloser has tripped, nothing senses its far side, and the replicas have restarted. It counts as closed onto a segment that may have lost a tag. | Restore its radio. |
| `silent-tie-after-unproved-election` | A lost entry may have closed a tie whose controller stays dead. | Restore the controller. |
| `breaker-cycles-during-return` | An operator opens and closes a breaker every 1.25 s for a minute. Each close of the return arrives with no supply, and the plan never falls back to its tie. | Stop, or close the tie. |
| `forecast-step-after-trip` | A forecast step after the trip makes the normal state break a rating. The dead feeder cannot confirm the step, so its cold load counts. Promise 3 sets that aside, but [a wrong forecast would then excuse an overload](high-forecast-excuses-cold-load.md). | Correct the forecast or the rating. |

One more open case breaks promise 4.

| case | what happens |
| --- | --- |
| `repeated-open-leaves-plan-failed` | An operator twice asks to open a tripped breaker while the field is unreachable. Only the second plan later shows as applied. |

Four later seeds look like open causes, and have no case of their own: 300040357 like `mark-during-field-outage`, 300041615 like `indicator-mark-before-second-trip`,
300049199 like the brief supply of `seed-930024215`, and 333000321 like `two-faults-after-hand-closed-tie`.

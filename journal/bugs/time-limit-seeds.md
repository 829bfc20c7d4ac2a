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

These are expected to fail. In each the product stays dead. The causes come from the traces, and most were not followed to a line of the estimator.

| case | what happens | remedy |
| --- | --- | --- |
| `marks-commit-in-reverse-order` | An open mark and a later closed mark wait for a majority, and commit in reverse order. The live segments behind that switch then back up no feeder. | Mark it closed again. |
| `new-cabinets-during-transfer` | A return to normal opens its tie before the leader has heard the new cabinets. They cannot date the loss, and no switch has a line test. | Patrol and report. |
| `false-indicator-on-stuck-switch` | A stuck switch flags falsely. The leader believes it, and the auditor reads only operable switches. | Patrol and report. |
| `two-faults-after-hand-closed-tie` | A crew closes a loop, and both feeders have a fault within 0.4 s. No switch has a line test. | Patrol and report. |
| `operator-open-outlasts-hand-close` | A crew closes a held breaker onto a fault while its controller is down. The late report of that supply ends no hold. | Release. |
| `hand-close-joins-held-outage` | A crew joins a feeder with an unreported trip to a held one, and all of it is held. | Release. |
| `silent-tie-after-unproved-election` | A lost entry may have closed a tie whose controller stays dead. | Restore the controller. |
| `forecast-step-after-trip` | A forecast step after the trip makes the normal state break a rating. The dead feeder cannot confirm the step, so its cold load counts. Promise 3 sets that aside, but [a wrong forecast would then excuse an overload](high-forecast-excuses-cold-load.md). | Correct the forecast or the rating. |

| case | attempt, or why no fix is safe |
| --- | --- |
| `false-indicator-on-stuck-switch` | The flags contradict each other, which would allow a line test, but a tie closed by hand makes two trips possible (`mayHaveTwoTrips`). Ignoring that loop passes the case. In `seed-81404783`, a line test then meets a located fault, so it was reverted. |
| `hand-close-joins-held-outage` | The new leader cannot yet order the two outages, and the marked tie gives a path to the person's open (`judgePersonOpens`). Two attempts deferred the hold until the clocks were bounded: at the ends of that path, and all along it. The case still failed, first under seeds 3 and 4, so both were reverted. Ending a logged hold on later evidence could end a true one. |
| `forecast-step-after-trip` | No fix is safe. The feeder is dead before the step, so every measurement is the same if the true load rises only to just under the rating. There, the close breaks promise 3 with cold load. |
| `silent-tie-after-unproved-election` | Not tried. Once a replica has discarded entries, `IsLogProvedComplete` cannot exclude a committed close of the tie. Counting it as open could join two sources, or energize a fault through it. A proof needs the contents of those entries, which replication does not report. |

Four later seeds look like open causes, and have no case of their own: 300040357 like the since fixed `mark-during-field-outage`, 300041615 like `indicator-mark-before-second-trip`,
300049199 like the brief supply of `seed-930024215`, and 333000321 like `two-faults-after-hand-closed-tie`.

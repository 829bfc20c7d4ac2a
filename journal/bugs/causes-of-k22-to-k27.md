# The causes behind K22 to K27

Those names covered 46 fuzz cases in which healthy load stayed dead or a fault was isolated late. A model sorted them by the traces. One, `close-in-flight-at-cabinet-replacement`, passes 400 runs since [the fixes for new cabinets](new-cabinets-strand-load.md).
Each other cause has a name, and a row in the README.
[K22](k22-late-isolation.md), [K23](k23-untested-suspects.md), [K24](k24-estimate-too-wide.md), [K25](k25-stranded-load.md) and [K27](k27-brief-supplies-and-slow-search.md) have the earlier analyses and attempts.

| name | cases in `TestRegressions` |
| --- | --- |
| `abort-of-transfer-holds-other-feeder` | `abort-of-transfer-holds-other-feeder` |
| `brief-supply-keeps-temporary-fault` | `seed-81013017`, `seed-81045247` |
| `close-sent-to-replaced-cabinet-strands-load` | `unanswered-close-before-new-cabinet` |
| `closed-mark-spreads-hold` | `hand-close-joins-held-outage` |
| `false-flag-of-recloser-strands-load` | `seed-930066923` |
| `hand-close-delays-isolation` | `seed-81344407`, `seed-81359472`, `slow-close-by-hand-hides-sequence`, `hand-close-precedes-start-open` |
| `hold-outlasts-unlogged-supply` | `abort-before-restart-keeps-hold`, `hold-returns-after-inferred-supply`, `operator-open-outlasts-hand-close` |
| `indicator-mark-after-new-cabinet` | `indicator-mark-after-new-cabinet` |
| `latched-flags-strand-load` | `hand-close-ends-grant-open-live` |
| `load-bound-exceeds-true-load` | `silent-meter-keeps-earlier-load`, `silent-hand-close-inflates-measured-load`, `load-increase-fitted-to-one-segment`, `forecast-committed-after-its-step`, `seed-300074479` |
| `model-denies-only-line-test` | `seed-81041323` |
| `new-cabinet-misses-start-of-outage` | `all-cabinets-replaced-in-outage`, `new-cabinets-during-transfer`, `new-cabinet-just-before-transfer` |
| `open-mark-beside-tripped-manual-recloser` | `open-mark-beside-tripped-manual-recloser` |
| `order-reservation-delays-pickup` | `order-reservation-delays-pickup` |
| `second-fault-before-blown-fuse` | `second-fault-before-blown-fuse` |
| `silent-switch-in-doubt-strands-load` | `seed-31000412`, `silent-recloser-after-discarded-entries`, `silent-tie-after-discarded-entries`, `silent-tie-after-unproved-election`, `logged-anchor-weaker-than-status` |
| `silent-tie-in-loop-strands-load` | `seed-81404783`, `two-faults-in-loop-with-silent-tie`, `silent-switch-beside-loop-trip` |
| `slow-switches-exceed-storm-limit` | `slow-switches-exceed-storm-limit` |
| `stale-mark-strands-load` | `unmarked-close-then-trip-holds-load`, `hand-close-without-majority-keeps-hold`, `marks-commit-in-reverse-order`, `stale-closed-mark` |
| `three-brief-supplies-lock-out` | `three-brief-supplies-lock-out` |
| `trip-without-indicator-strands-zone` | `trip-without-indicator-strands-zone` |
| `unconfirmed-normal-overload-delays-pickup` | `feeder-trips-before-first-measurement`, `forecast-step-after-trip`, `load-rise-leaves-exception-unconfirmed`, `low-forecast-sheds-picked-up-load` |
| `undated-repair-keeps-fault` | `repair-before-trip-report-and-failover` |
| `unmarked-loop-strands-healthy-zone` | `start-open-in-unmarked-loop`, `command-opens-start-switch-in-loop` |
| `unmarked-open-strands-supply-side` | `unmarked-open-behind-delayed-recloser` |

`seed-300074479` is placed by its symptom alone: after a suspend of all replicas, the leader's bound is 3% over a rating where the auditor finds room.

## What a fix would need

- **A chain of doubted switches.** `silent-switch-in-doubt-strands-load` and `open-mark-beside-tripped-manual-recloser` share one gap. A live sensor and a dead one prove that some switch between them is open, but not which.
  The log holds a position for each switch, so admission counts them all as closed. It would need logged sets of switches that cannot all conduct. That was not built.
- **Another history that the auditor does not derive.** In `trip-without-indicator-strands-zone`, a fault behind the fuse and one in the zone, at the same moment, give the same readings, and the second is shown.
  So the wait is right, and the auditor's counterexamples would need two added faults. `stale-mark-strands-load` and `late-open-mark-needs-needless-attestation` need a position and a fault together.
  An attempt that only let a tie with an open mark have been closed unannounced excused none of the cases, and was dropped.
- **A cabinet's first state.** No report carries event 0, and a new cabinet needs up to 0.5 s of jitter and two round trips before its status counts. An outage in that time has no known start.
- **The contract's list of blocks** has an order's zones, and not the load that it reserves for a switch with a controller.

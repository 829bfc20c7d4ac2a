# Review of the checks for ordinary equipment

A model that wrote none of them read the changes from `bf84d1c9` to `3a0f9c0d` to the plant, the driver, the radio, the auditor, the truth monitor,
the fuzzer's draws and the existing tests. Each had to follow the promises, and be as strict as before.

## The plant

Thirteen scripts were worked out from the text before they were played: fuse saving, temporary faults, devices in series, a recloser on a backfeed, batteries,
a source lost before a trip, failed protection and `start` interlocks. The plant agreed in all. The driver and the radio were only read.

## Too loose in the auditor, and tightened

Each has a doctored trace as its test, which fails without the change.

| what passed unnoticed | fix |
| --- | --- |
| One replaced fuse, or one exempt return of a source, ended the checks of forecast steps for its whole source. A pickup then took a feeder to 4,500 kVA of 4,000. | `0a012ff0` exempts only that load. |
| With fuse saving, the plant saves a recloser with no controller too. The audit did not show that fault, so it excused a close onto it. | `b500ae47` |
| A reclose block that arrived just after the last release could stay for good. | `9513e7d8` |
| A tag that was requested 0.1 s before a loss of its source was confirmed 20 s into it, with no open switch. | `f6879658` allows 5 s for the loss to be reported. |
| A `start` close that lost its supply in travel joined a tag to an unblocked breaker in its dead time. | `e3218b46` |
| A replaced fuse counted as reported after 1.5 s. The promise says 1 s. | `fb74f745` |

The limits by phase had no test in the auditor. They were right, and now have one.

**Old files.** The released build simulated 625 stored cases, and both auditors read each trace. Every old field of the summary is equal in 624.
In the other, `max_voltage_pu` blocks the pickups. The fixes above change none of the 625.

## Tests that had become weaker

| finding | fix |
| --- | --- |
| `aea81ea5` overwrote `console/returns_test.go`, and so deleted two browser tests of returns. | Restored. Both pass. |
| That one old case, `relief-worsens-light-load-overload`, passed by doing nothing: 2 switch operations, where it had 17. | `87e0bbc0` raises its `max_voltage_pu`, and it has 17 again. |
| `ad923074` removed the markers of four cases whose seeds no longer reached their races. All four bugs remain. | Each has a new case that is expected to fail. The old cases stay, and pass. |

More seeds were the wrong tool for those four: one fails in 0 of 400 runs on the released build too. Moving the events at random found three of the races within 50 runs,
each on a single seed. Two of them needed a former leader to lose its uncommitted entries to a snapshot. A restart of that leader has the same effect on every seed.

| new case | stands in for | runs that fail: released, now |
| --- | --- | --- |
| `silent-tie-after-discarded-entries` | `silent-tie-after-unproved-election` | 10 of 10, 10 of 10 |
| `silent-recloser-after-discarded-entries` | `new-cabinets-beside-silent-tripped-recloser` | 10 of 10, 10 of 10 |
| `close-in-flight-at-cabinet-replacement` | `close-unanswered-at-cabinet-replacement` | 9 of 80, 10 of 74 |
| `applied-late-behind-slow-datagram` | `applied-late-during-breaker-cycles` | 8 of 80, 8 of 80 |

## Accepted

| change | why |
| --- | --- |
| Two rollback cases resume closing | The released build still fails them, in 10 of 17 and 10 of 49 runs. Now each fails in 0 of 170. |
| Six other markers removed with their fixes | Five cases fail in 0 of 170 runs. `seed-400158081` no longer shows its bug, but strands held load on perturbed seed 169, where an operator's open follows a trip by 80 ms. |
| Six untraced seeds removed with their fixes | Shrunk, they fail in 2 of 80 to 10 of 15 runs on the released build, and in 0 of 80 now. |
| The other untraced seeds | Five are shrunk cases that still fail. Whether the four that pass were fixed, or only shifted, was not checked. |
| A story's tag ends after 5 s | Its entry still precedes the restart, and the expected moves are the same. |
| A storm test tolerates 2 wrong incidents | It is a new assertion. The count was not checked before, and the exact test is expected to fail. |
| Tests of possible trips | None was deleted. Most now ask the lateral incident what they asked the guessed position. |
| The truth monitor accepts a clear lateral behind a blown fuse, or with a suspect anchor | Both are looser, but no command can energize such a lateral, and the audit of closes is unchanged. The crew player likewise lets an unsensed lateral follow its suspect. |
| A retest has 3 failed tests, not 2; two tests divide a set under an order | The counts are still exact, and the late open mark has its own case. |
| Tests of diverged logs, gateway sources, forecasts and imported ratings | Each follows a changed behaviour, and keeps or adds assertions. |
| Automation may open an order's dead switch, and draw supply through its zone | Only a covered zone is blocked, so promise 6 requires both. |
| The fuzzer's ordinary features | They are drawn only on request, and a test compares the default draws. |

## Left open

- `TestOpenOfManualSwitchIsHeld` now marks the open before it releases the hold. With no mark, a segment that the released build restored stays dead.
  So do 603 kW in `manual-recloser-across-model-change` on seed 7. The audit counts both as blocked.
- The driver attests no fuse for a `live_line` tag, although the audit assumes that it does.
- An attested fuse is not counted as reported open, so its load can still block a path.
- Any tag on a device's feeder excuses its reclose block, also one that the device cannot energize.
- One slow radio at any switch around an outage, an unused tie included, lifts the time limit of all its segments.
- The loss of a substation with two sources has the storm's limit, not 30 s.
- An abandoned search adds no avoidable minutes, and `searches_abandoned` does not count it.

## Second review

Another model read the later changes to the same checks, up to `c043c3b6`, with the earlier ones for phases and for the truth monitor.

| change | verdict |
| --- | --- |
| `dd388346` accepts a clear lateral behind a blown fuse | Looser. It took "no command can reach it" from the leader's own index of laterals. **Tightened:** the monitor now searches the model for a controller behind the fuse. |
| `9ee1ef5c` needs a clear anchor too | Looser, and accepted: the check applies once the anchor is clear, and every supply passes the anchor. |
| `05eab9f3` draws unbalanced networks | It replaced the networks of 15% of the quick set's fixed seeds. **Tightened:** those seeds are played on their balanced networks too, and pass. |
| `90a44120` expects a confirmed `live_line` tag | Stricter, but it kept a tolerance of exit status 1 whose cause had gone. **Tightened** to status 0. |
| `e5951ba8` audits each phase | Follows the promises. A missing phase is a violation, the maximum takes the highest phase, and light load is always solved. |
| `d3dd34c1` measures the worst phase, `a2911a43` gives an added bus its phases | Balanced files are unchanged. The plant takes the balanced solution after any error of a tree. In 400 seeds that happened once, for a missing phase. |
| `fbde328d` audits a zone across a loop | Looser, and required: closed switches with no controller join a zone, whichever of them the trip's tree crosses. |
| `eb82b128` counts a replay as an observation | Looser by 1 s after a replay, for new events of that controller only. Accepted, although no test bounds it. |
| `c75d770e` attests fuses for a `live_line` tag | Required, and it closes that item above. |
| `d10f374d` and `fbde328d` remove markers, `a7853e0f` renames one | Each `options.json` adds a seed to the fixed ones. The renamed marker covers the same kind. |
| `e80af089` changes a story's counter | The story's events and expected outages are the same. No story requires `trip_proved_by_passage` now. |
| Shadow mode, the secured-history test, and the tests of a tag's supply | They add checks. The existing random test of replication still damages disks as before. |
| `8bc829ae` combines pauses with disk losses | The workload is heavier. Its witness now models the controller's rule for skips of terms, which has its own tests with real controllers. `6893dae2` corrects that model to its stated rule, and changes no check or seed. |
| `7e250565` waits for an isolation, not for its plan | Only the set-up changes, since a grant may make that open. The assertions are the same. |

Without the first two relaxations, 6 of the 147 stored cases with a fuse or a manual switch fail. All six are newer than the release. Four were traced to the first:
in three it covers under 2 s. In `failed-test-suspects-blown-lateral` it hid a wrong answer for 46 s: the report of a fault that began on a dead lateral
ended the incident of another fuse. That is [fixed](lateral-incidents.md).

**Left open.**

- The monitor does not require an incident for the lateral that it exempts, so the fuzzer cannot see a blown fuse that leaves the list of outages.
- `addFuses` skips buses with loads by phase, so no draw has an added fused lateral on an unbalanced network.
- The auditor and the supervisor share the per-phase load flow, as they do the balanced one.

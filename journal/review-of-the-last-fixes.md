# Review of the fixes after `4c1726a6`

A reviewer (a model) that wrote none of the commits from `4c1726a6` to `52b86dd3` read each one that changes a checker, an existing case or marker, or what an existing test asserts.
A verdict rests on reading alone unless its row names a run. The plant, the simulator and the fuzzer's draws did not change.

## Verdicts

| commit | verdict | reason |
| --- | --- | --- |
| `3b6cceb2` | Stricter, and looser in one respect | A requested probe crosses no commanded open. It now crosses a manual tie that is marked closed, as the supervisor's record does. Doctored traces cover both. |
| `a71a62d8` | Stricter | An expired request no longer excuses a hold. |
| `a7eaf999` | Accepted | A block beyond a tie may now last as long as a supplied do-not-energize tag, and must end with it. Only a time limit changes. The auditor does not require that block; tests of the leader do. |
| `e166074b` | As strict; part of a fix | Seven tests expect the further blocks, or have a network in which their own rule still decides. With orders ignored, or with no wait for verification, the test of each rule fails. |
| `18b26622` | As strict | The further recloser is one tie further out. With no wait for verification, the test fails. `e166074b` had broken it an hour earlier. |
| `0d7de725` | As strict | The test needs a proved election. With a stopped clock that election is now unproved, and it still logs the skip. |
| `b9dc3323` | Stricter | It also compares the outages with a plain failover and with the plant. |
| `f21facd8` | Accepted | It replaces a case's seed, 910000152 with `perturb`, by 42. The case also passes with the earlier seed. It renames a marker that `f7a68a1a` removes. |
| `220aa696` | Accepted, but weak | The marker names the remaining failure. It would also cover a return of the wrong duration, which a direct test now asserts. |
| `61a7dfb3` | As strict | It moves a new expected failure into its own test, with a workload that shows it. |
| `42560f43` | **Weaker in one respect; part of a fix, and undeclared** | With a source on each side of an undirected flag, a test now expects the same candidates, but none as certainly blown. That is the fix, and it claims less. |
| `0ac304d7`, `58f7b921`, `aa349d5b` | As strict or stricter; part of a fix, and undeclared | They expect a repeated flag, the end of a block, and a reworded refusal. |
| `21f48f17` | Accepted; part of a fix, and undeclared | It withdraws an exception of `aa349d5b` with its test. A pickup that the test required is now refused. |
| `38f8a362`, `a92f2576`, `f6b11cda` | Stricter | Each replaces an expected failure by a test that must pass. The last expects a refusal of the script, and `compare_opendss.py` now compares scripts that it skipped. |
| `e166074b`, `42560f43`, `0ac304d7`, `83619740`, `f7a68a1a` | Stricter | Each removes a marker. |
| `f21facd8`, `92c166b0`, `3db1afc3`, `6f68ca67`, `aa1758ed`, `b9bcab86` | Accepted | Each adds a case with a marker, the last as part of a fix. All six cases also fail at `4c1726a6`. The row for `92c166b0` omitted its unlisted fuse until `c9a9da47`. |
| `356c7b5f` | As strict; part of a fix, and undeclared | It expects a reworded note. |
| `3f33e871` | **Weaker; part of a revert** | The test of `4b15ae62` becomes an expected failure with a row, since that fix kept a source lost after a dip. A new test covers the dip. |
| `92133061` | Accepted | A case of `785f8715` gains a marker for an older bug of the load bound. With that marker, the case still fails at `4c1726a6` for the line test that it guards against. |
| `2cc3aac0`, `31723d80` | Accepted, but **one marker covers a regression** | They add 40 cases with markers, and change no existing one. Of those, 39 also fail at `4c1726a6`. `suspend-and-leader-kill-refuse-queries` passes there. It fails under 8 of 8 seeds at `92e7db97`, and under none at its parent. So it is a cost of that fix, which protects acknowledged writes. |
| `60edd1b0` | Accepted | It adds seed 13038, below, as a case with a marker. |

No case that existed at `4c1726a6` has gained a marker, and no safety check has gained an exemption for a seed.

## The product

The reviewer read the fixes that end a hold, lower a verdict, permit a close or change replication. It ran only those of holds.
Its sweeps use the network of the case `shot-ends-hold-of-operator-open`. They open a switch from 1.5 s before to 3.5 s after a fault or a dip, with `sense_ms` from 250 to 1,500.

| at | finding | outcome |
| --- | --- | --- |
| `1ec01349` | A regression. With no fault at all, a slow sensor's live reading ended the hold of an operator's open, and automation closed that switch. With `sense_ms` 1,000, 3 of 200 runs lost the hold. | Partly fixed in `e350df43`. |
| `e350df43` | 7 of 3,000 opens were unsafe. Four were new with this commit, and two also fail at `4c1726a6`. | Fixed in `82d33cab`. Then none of 2,000 further opens by operators was unsafe, half of them on a bad radio. |
| `82d33cab` | 2 of 1,000 opens by hand in a dead time held nothing, as at `4c1726a6`. The switch sensed the voltage of the reclose before its own position. | Fixed in `429e0b64`. The reviewer's wider rule (`9fdf60de`) had failed five regression cases, which pass again. |

## The four exemptions that were not tried

A scratch build lacked each of them. Only the first belongs to the auditor; the others change a figure of `fenmark bench`.

| exemption | without it | outcome |
| --- | --- | --- |
| `580177d0`, an operator's move is dated by its start | Its doctored trace fails. The regression cases with an operator's move or probe pass, and none of 400 seeds from 85000001 (`--ordinary --practices --with operators,tags`) needs it. | Kept. The fuzzer draws no travel over 4 s, and it matters only for a move that ends over 10 s after its request. |
| `62a151e7`, restorable load keeps its supply | `late_load_percent` of `lost-backhaul`, simulated with the seeds 1 to 5, is 3.5 and not 1.4. Its worst run has 7.3 and not 5.8. | Kept. The target of 10 is met either way. |
| `bc3fa6a8`, a block is judged against its own radios | `block_current_s` of `grid-return`, simulated with 200 feeders and the seeds 1 and 2, is 446 and 553, and not 32 and 74. | Needed. The target of 20 is missed either way. |
| `8d87f99f`, no election after the end of a run counts | Four real runs of `peak` with 10 feeders counted no election. | Kept by reading. Those runs are too small to show that no run needs it. |

## Left open

- `fenmark bench grid-return --mode simulate --feeders 200 --seed 2 --runs 1` has 142 violations at `a118c48d`, and as many at `4c1726a6`. Of those, 140 are late or missing restorations, and two are plans that showed as applied late. None concerns safety. It was not traced.
- Eight of those 400 fuzz seeds fail, each also at `4c1726a6`: 85000056, 85000061, 85000218, 85000237, 85000318, 85000333, 85000335 and 85000340. None is a safety violation. They were not traced.
- At `429e0b64` and at `4c1726a6`, one of 2,000 opens by hand breaks promise 8: seed 13038 of that sweep, with `sense_ms` 1,500 and a bad radio (median 250 ms, p99 1.5 s, 15% loss). A fault on `c` at 12 s clears after one trip, and a crew opens `s2` at 12.36 s. That switch senses its position before the loss. So `g` is held, but `h` is ascribed to the trip, and the tie supplies it. The case is `slow-sensor-orders-hand-open-before-trip`.

## Bookkeeping

Each marker and each expected failure is named in the README, twelve of them below its table, and each row has a test.
Five entries of fixes stated no cost until `c9a9da47`.

# The independent check

## Problem

The auditor judges the plant's trace and one API client's queries. Nothing checked what several
operators see at once, or the outcome of a write whose answer was lost. The check was written, and the
supervisor reviewed, by a model that wrote none of the product.

## Design of `fenmark soak`

| question | choice | rejected without a trial |
| --- | --- | --- |
| What is an operation? | Each attempt at one replica, so that `NOT_LEADER` must have no effect and retries must be idempotent. | The Go client's whole call, which hides its retries. |
| How large is porcupine's state? | One tag. Lists are projected onto it, and two checks on versions restore their atomicity. | All tags: each cached state holds a bit for every call, and a run has 215,000. |
| Thousands of unknown outcomes? | They return at infinity, and only the first for each key is kept, since it can take effect whenever a later one can. | Keeping all, which is exponential during an outage. |
| Was a tag energized? | The tags become scenario events and trace records for the auditor. | A second model of supply. |

Thirty doctored histories each give the expected violation.

## What the first version did not check

A second model, which also wrote none of the product, compared the docs with the checker.

| promise | gap | now |
| --- | --- | --- |
| The same key with another request is refused. | Never sent. | Sent; `not_idempotent`. |
| The event stream resumes without loss, and replicas agree. | Never read. | `events_differ` |
| The audit log holds each committed write. | Never read. | `audit_log_wrong` |
| After a crash, reported positions are the real ones. | A refused final sweep passed. | `final_state_wrong` |
| A tag is confirmed in 10 s. | It applied only to a tag held for 10 s with no failure anywhere, which the storm hardly allows. | Each operator places a last tag after the last failure, and keeps it. |
| A valid token is accepted. | `unauthenticated` counted as an unknown outcome. | `unexpected_refusal` |

Outside the soak at that time: modes, stopped closing, approvals, probes, forecasts, model changes and credential changes.

On several machines the operators run on the client host, so that their calls and the trace share one clock. Operators on
several hosts were rejected without a trial: the clock error, up to 4 ms, is as long as a call. Their tokens moved from an
installation at time 0 into the first manifest, because a replaced machine starts from the bundle.

## Runs

300 feeders, packed, on a shared 32-core machine.

| commit | flags | result |
| --- | --- | --- |
| `b1b0d46` | `--duration 5m --replicas 5 --seed 5` | 198 faults, 45,793 calls, no violation |
| `b1b0d46` | `--seed 2027` (30 minutes) | 1,188 faults, 262 replica failures, 215,305 calls, 12,725 unknown outcomes. Failed: two tagged switches opened under a revoked grant. Nothing else. |
| `eb92ae7` | `--duration 12m --replicas 5 --seed 8` | Aborted at about 290 s with status 3: an event started 0.64 s late on the overloaded machine. Its 44,222 calls passed the history checks; the partial trace could not be audited. |
| `2a5e8dd` | `--duration 8m --replicas 5 --seed 8` | 317 faults, 81,522 calls, no violation |
| `d803f60` | `--seed 2027`, on an 8-core machine | Aborted at 1,240 s with status 3: an event started 0.8 s late, at about the time that files were copied to the machine. Its 147,806 calls passed the history checks, except the one for progress at the end; the partial trace could not be audited. |
| `6f2ca4e` | `--duration 12m`, seeds 3023 to 3026, each on an 8-core machine | 1,896 faults, 367,721 calls, no violation |
| `22e1287` | `--seed 2027`, on an idle 8-core machine | Aborted at 805 s: a `controller_pause` started 0.58 s late. So copying files was probably the wrong guess for the previous abort. |
| `c7e69b5` and the change of `d8de130` | `--seed 2027` | 1,188 faults, 216,817 calls, no violation. Events were at most 0.10 s late. |
| the same | `--seed 2027`, on an 8-core machine | 1,188 faults, 215,043 calls, no violation. Events were at most 0.06 s late. |

On separate virtual machines, 12 minutes each. The first two have a client and three replicas on 4 cores each, and 12,000 controllers on two
8-core machines. Besides the scenario's failures, the replica machines had 16 power cuts (one, two and all three at once) and four real partitions
(one from two, one from everything, one-way, and three ways).

| commit | flags | result |
| --- | --- | --- |
| `959fa62` and the change of `2f2ca7a` | `--feeders 1500 --seed 7001` | Status 3: controller events started up to 4 s late. Audited anyway: 10 late isolations, 7 plans seen late, `restore_s` p50 3.5 and p99 26.0. The 105,099 calls passed. |
| `a1bfe09` and the changes of `0b4d704`, `78bb959`, `f8b171a` | the same, and the same external failures | No violation. 2,383 faults, 108,757 calls, 131,854 events, 12,000 of 12,000 positions, `restore_s` p50 0.94 and p99 10.6, events at most 0.034 s late. |
| `999e489` | `--feeders 750 --replicas 5 --seed 7002`, no external failures | No violation. 1,193 faults, 121,321 calls. |
| `6437d0e` | as the first row | No violation. 2,383 faults, 103,952 calls, 5,628 confirmed tags, `restore_s` p50 0.93 and p99 10.7. A script that shares no code with the auditor also checked promises 1 to 5 and 7. |
| `efa64e7` | the same | No violation. 108,694 calls, 5,752 confirmed tags. The scripts now cover the streams, the audit log and the lists too, and caught all 17 kinds of doctored record. |
| `bb61c12` | the same | No violation. 105,403 calls, 5,725 confirmed tags, `restore_s` p50 0.90 and p99 10.7. |

The three fixes between the first two rows were not measured one at a time. The p99 of `transfer_s` varied from 1.65 to 5.13 between these runs: about 1% of the
transfers overlap an unproved election, which holds closes for 3 s. Only one fault in a run is single, so they hardly test the limits of 3 s and 30 s.

## Findings

Reading the code against the invariants found more than the runs did. Neither the fuzzer nor the soak
reached an unseen rollback of a confirmed tag; each of those scenarios was written for its case.

| finding | shown by | outcome |
| --- | --- | --- |
| After an unseen rollback the lost tag was energized: the controllers' proof went unnoticed. | 4 of 4 seeds | Fixed. The review blamed an overwritten witness; the root cause was a reused term. |
| A second, proved election dropped the checks of the unproved one. | 2 of 4 seeds | Fixed: they are in the log. |
| After a detected loss, an operator could still close onto the lost tag. | scenario | Fixed: every close stops. |
| The first fix added 1,000 to the term, and two unproved recoveries reached the same term. | 8 of 8 seeds | Fixed: the gap is random. |
| A rollback, and an empty disk on the only boundary controller that answers. | 25 of 25 seeds | Fixed, see below. |
| A controller on an old disk opened a tagged switch under its revoked grant. | scenario, then twice in the soak | First taken to need a radio outage, and only documented. The soak showed that it does not. Fixed unless no leader answers for 2 s: 39 of 40 seeds of a small scenario before, 0 after. The rest is fixed below. |
| An idempotency key reused for another bus printed "tag 1 is confirmed" for an untagged bus. | live cluster | Fixed. |
| With all replicas down and wall clocks set back, an old repair cleared a new fault. | 3 of 3 seeds | Fixed. |
| With no line test, a second fault behind a silent controller was energized again. | 1 of 4,000 fuzz seeds | Fixed. |
| A switch tag was confirmed while the mechanism moved. A switch opened by a lost entry was not in doubt. | reading only | Fixed. |
| Three of the fuzzer's excuses were too broad; one turned off restoration checks in 12% of seeds. | 3,000 seeds with no excuses: 18 failures of progress | Narrowed to the stated cause. |
| Every `SetMode`, even one that changed nothing, reissued every grant. 6,000 packed controllers kept their disk at 1,200 flushes a second. | first run on separate machines | Fixed in `78bb959`. The soak's own writes had been causing this in every earlier run. |
| Killing a packed controller waited for its queued save, and later controller events waited behind the kill. | the same, and probably the aborted runs | Fixed in `d8de130`. The 0.5 s limit is unchanged. |
| No leader for 4.8 s after a real partition had healed. | the same | First blamed on the product. The launcher's relay acknowledged data on loopback, which hid the partition from the replicas' TCP timeout. Fixed in `f8b171a`. |

Not found: 48 runs that raced a tag against a delayed close and a leader kill, 36 with a repair followed by an
unseen second fault, and 24 simulations of the five-replica soak with its tags were all clean.

## A witness that lost its disk

| option | verdict |
| --- | --- |
| A controller with an empty disk is no witness. | Rejected on paper: an old disk does the same harm, and the controller cannot see it. |
| Always hear every boundary controller. | Rejected on paper: after each restart of a majority, one silent controller would keep a segment dead. |
| Log each controller's boot. One that has restarted counts only with all the others. | Chosen, in `5605395`. Three scenarios (empty disk, old disk, a second election) energized the tag in 75 of 75 seeds before, and in 0 after. |

If every boundary controller has lost its disk too, only the unreachable replica knows of the tag. Waiting for it would break promise 6.

## A revoked grant on an old disk

With only its disk and its peers, the controller cannot be fixed. Take a fault on a segment whose only boundary switch is S, with no majority.
In one run S was never tagged, and its controller restarts on an intact disk that has not changed since time 0. In the other, a tag was confirmed,
and the controller restarts on its disk of time 0. Its disk, readings and messages are the same in both, and promise 6 makes it open in the first.

So the revocation must be stored where the disk's loss does not reach. Peers would cover only segments that have some. The switch covers all,
and its state already outlives the controller: `0b4d704` gives it one retained register. With a tag or a mode, the switch opened in 12 of 12 runs
without the register's check, and in 0 with it. Once the restriction has ended, the old disk isolates as before. The costs are a register that real
hardware must provide, one more poll before a switch tag is confirmed, and a register that stays set if a cluster is initialized anew over it.

## The checks at 08533b3 and 8299808

Two further independent checks each ran the six-machine scenario once, and found no violation. The first added a separate script for restoration time, stranded load and repeated line tests, which only the auditor had checked.
At 8299808, `restore_s` was 0.91 / 10.8 / 18.4 s with nothing stranded. By the wall clock, 227 healthy outages lasted over 60 s, with no majority or no supply path for most of that time.

After one election, most commands resumed only 3.4 s later. The next check traced such a pause to the wait after an unproved election, and a failed plan to a stuck switch.
The scenario was the same in every check so far, and has a line test on every switch. It did not reach the overload of 08533b3 that the fuzzer found ([evidence](evidence.md#causes-that-a-larger-sample-showed)).

## A harder scenario

The next check used a new seed, 7003, and added 2,970 switches with no line test, 242 indicator failures and 53 stuck switches. At f3ee9de the check **failed**.

| finding | outcome |
| --- | --- |
| A false indicator during a transfer stranded 114 kW, against promise 6. | Fixed in `f3f53ae`. |
| A host forgot at a power cut that one of its events had been late. | Fixed. |
| The fuzzer's proof of a conflict could excuse a planted defect. A review had shown that once before. | It now takes a switch's operability from the failures that occurred. |

## Reviews of changes to the checks

| change | verdict |
| --- | --- |
| The exemption for hand moves covers the same feeder. | Accepted: the contract exempts every close admitted before the report. But an exempt failed test was forgotten, which hid a later repeat. Fixed in `b35d84f`. |
| Any trip resets the oscillation count. | Rejected: it hid endless closes onto a fault that was not shown, which the auditor excuses too. `0a41165` allows one reset for each fault. |
| A step counts as reached by a crew's move that a trip undid. | Too wide: a move of any age counted. It must now be within the same 5 s. |
| A supply-only feeder's tie is inoperable while closed. | Accepted. It also waives the 5 s rule for the plan that closes the tie. |

The first two stricter checks failed none of 12,000 seeds.

## The second release

A model that wrote none of the product listed the promises again, and extended the soak.

| question | choice | rejected without a trial |
| --- | --- | --- |
| How are modes and stops linearized? | Each such write is retried or cancelled until it has an answer, so it has a version. Versions must follow real time, and each read must be the state at its version. | Porcupine: `GetSettings` may be 5 s stale, so it is no linearizable read. |
| Which approval covers a move? | One of that plan, with that step in the version that the operator saw, at a version up to the command's epoch. | The auditor's rule alone, which accepts any approval after the plan was proposed. |
| How much is restricted? | Three faults in ten get a mode on their feeder or a backup, and closing stops about every 30 s. | More, since a restriction suspends the time limits. |

Twenty further doctored histories each give the expected violation. A separate script, with its own topology and load flow, read the raw files for
promises 1 to 7, tags, modes, stops and approvals. It caught all 12 doctored records. It does not check that a located fault is never tested, the isolation limit, or the 5% limits.

### The first check, at `807c889`

Six storms of 6 minutes ran side by side on 32 virtual machines, each with 12,000 controllers, six operators, and two gateways that were killed in turn for 17 s.
The external failures were 12 power cuts of a replica machine (of one, two and all three), pauses, real partitions in one or both directions, two replicas cut
off from the field in either or both directions, and disks capped at 50 and 25 operations a second.

| seed | replica failures | equipment | `restore_s` p50 / p99 / max | result |
| --- | --- | --- | --- | --- |
| 8101 | the soak's | | 0.91 / 7.0 / 8.8 | Status 3: a controller kill was 0.50 s late. |
| 8102 | the soak's, five replicas | | 0.90 / 3.3 / 9.9 | Passed. |
| 8103 | the soak's | mixed line tests, 0.2 device failures a fault | 0.95 / 5.1 / 20.0 | Status 3: a controller kill was 0.89 s late. |
| 8104 | external | | 0.93 / 4.7 / 10.6 | Passed. |
| 8105 | external | 0.2 device failures a fault | 0.94 / 7.0 / 12.3 | Passed. |
| 8106 | external, and the soak's partitions, delays and field losses | | 0.97 / 5.5 / 13.4 | Status 3, by a mistake in the test: events were due on hosts that it had paused. |

All six records were checked, the three invalid ones too, and none broke a promise. The script at first reported segments that waited for minutes in 8103 and 8105. Each bordered an
indicator that was wrong at its trip, which the contract counts as blocked.

| finding | outcome |
| --- | --- |
| Both late kills followed a change of the system's mode, to which 12,000 controllers answer at once. The first guess was the disk. Timers showed that a kill waited up to 0.44 s for its controller to pass the process's send queue. | Fixed in `b7708b6`: no such wait over 50 ms remains. A command can still wait 0.4 s for a processor when 6,000 controllers share a process on a busy machine, and a reproduction with six mode changes in 18 s still fails there. |
| For 6 s after an unproved election the leader's turns took 100 to 400 ms, and it once handed over to a replica that was no closer. Half of that time went to scanning all bounds at each step of a clock search. | An index by clock cut the leader's time in those 6 s, in simulation, from 4.6 s to 2.9 s, with an identical trace. |
| One flipped bit in the last record of Pebble's manifest dropped a table with no error. An overwritten entry returned under newer ones, or the log rolled back. The earlier damage test always ended in a compaction, whose loss is noticed. | The header sums the entries' checksums, and each start rewrites it. Numbered marker records, as in the history, were rejected without a trial: a store of the first release has none. A table with no later write can still vanish, which is an old disk. |
| A failed rotation of the write-ahead log ends the process. | Safe: every saved entry survives. The cause was not printed, and is now logged. |

### The repeated check, at `b489cb1`

The seeds and the external failures were the same, on 51 machines. Each field had three machines instead of one, so this does not show what `b7708b6` gains by itself.
Seed 8106 left out the events that were due during pauses. A seventh run had six single faults under the external failures, with no operators.

| seed | `restore_s` p50 / p99 / max | result |
| --- | --- | --- |
| 8101 | 0.96 / 6.0 / 9.5 | Passed. |
| 8102 | 0.95 / 3.6 / 9.9 | Passed. |
| 8103 | 0.96 / 5.0 / 11.6 | Passed. |
| 8104 | 0.95 / 5.2 / 10.7 | Passed. |
| 8105 | 1.06 / 6.1 / 23.2 | Passed. |
| 8106 | 0.99 / 5.5 / 11.2 | Status 3: a `replica_delay` was 1.5 s late on a host that had been cut off from the client host until 4 s before. Its record broke no promise, and is not counted below. |
| single faults | 1.26 / 1.68 / 1.68 | Passed. `isolate_s` was at most 0.38. |

| promise | evidence from the six valid runs, with no violation |
| --- | --- |
| 1 | 5,966 faults, 23,339 closes and 1,144 failed line tests. In 8103, 24 closes with no line test energized faults, all of which had begun on dead buses. |
| 2 | 37,261 commands. |
| 3 | A second load flow after each close: at most 99.994% of a rating, and at least 0.92005 pu. |
| 4 | 18,129 applied plans. |
| 5 | 51 losses of the majority, 21 of them over 2.4 s. The latest close came 2.03 s after one. All 6,552 opens under a grant were dead. |
| 6 | The 35,536 storm samples of `restore_s` are 0.97 / 5.7 / 23.2. Nothing was stranded. |
| 7 | 641,095 positions in 47,076 queries. All 60,000 final positions of the storms match the plant. |
| linearizable writes | 208,248 calls, with 16,970 unknown outcomes, 3,559 repeats, 2,957 reused keys and 1,179 cancellations. |
| tags | 11,698 confirmed, and 3,379 closes refused. |
| modes, stops and approvals | 4,894 mode changes, 58 stops, 3,263 reads, and 671 accepted approvals with 1,504 moves. |
| event streams and the audit log | 316,595 events, with no gap. |

The script at first rejected the two dead closes of 8103, which the first check's commit never made. It passed once it had the contract's rule for them.
Eight located faults in the storms took 4.3 to 8.3 s to isolate. Each had a controller failure, a radio outage or a recent mode change on its feeder, and the auditor applied no limit to them.
The real partitions took 1 to 2.6 s to start or end, and the auditor was given the time of each request.

## The check at `4930b6d`

A model that wrote none of the product played three runs, once each, on 12 virtual machines with 56 cores and a least round trip of 2 ms. Each run had a client machine,
three replica machines and two field machines, whose two gateways were killed in turn for 17 s, 22 times a run. Both storms had 12,000 controllers, six operators and 0.2 device failures a fault, for 6 minutes.

The first and the third run shared their machines and these external failures: a power cut of one replica, two of all three, two replicas cut off from the field in both directions and in each one alone,
disks capped at 50 operations a second, a one-way partition and a three-way partition.

| seed | run | `restore_s` p50 / p99 / max | result |
| --- | --- | --- | --- |
| 9101 | A storm, with external failures in place of the soak's replica failures | 0.87 / 2.86 / 4.82 | Passed. |
| 9102 | A storm with mixed line tests and the soak's replica failures, among them 8 lost disks | 0.95 / 4.98 / 11.88 | Passed. |
| 9103 | Six single faults on 100 feeders | 0.77 / 1.19 / 1.19 | Passed. |

| promise | evidence, with no violation |
| --- | --- |
| 1 | 2,388 faults, 9,877 closes and 414 failed line tests. In 9102, 41 closes with no line test energized faults that had not been shown. |
| 2 | 15,925 commands. |
| 3 | A second load flow after each close: at most 99.998% of a rating, and at least 0.932 pu. |
| 4 | 7,908 applied plans. |
| 5 | 16 losses of the majority, 8 of them over 2.4 s; two runs share three of those. The latest close came 0.65 s after one. All 2,651 opens under a grant were dead. |
| 6 | Single faults were isolated in at most 0.30 s, and located faults in the storms in 1.98 s. Nothing was stranded. With blocked time included, the longest outage that ended before its repair took 88 s. |
| 7 | 312,603 positions in 23,488 queries, of which 2,540 were refused. All 24,800 final positions match the plant. |
| linearizable writes | 94,681 calls, with 5,684 unknown outcomes, 1,803 repeats, 1,578 reused keys and 401 cancellations. |
| tags | 6,094 confirmed, and 1,768 closes refused. |
| modes, stops and approvals | 1,988 mode changes, 23 stops, and 395 accepted approvals with 718 moves. |
| event streams and the audit log | 139,468 events, with no gap. |

A new script that shares no code with the auditor checked promises 1 to 5 and 7, tags and stops again, and caught all 12 kinds of doctored record. Only the auditor checked promise 6,
tests against located faults, the 5 s of promise 4 and the 5% limits. The script takes every fault on a live bus as shown, and so reported three closes of 9102. The trace shows that none of those faults was:
two had a false indicator on their boundary, and a fault further out masked the third.

**These runs do not show that promise 1 always holds.** At the same commit, `fenmark fuzz --seeds 1` with `--seed 7104239` or `--seed 81501795` tests a line against a located fault.
The line test stops both closes. A slow sensor setting also [strands load](auditor-review.md#equipment-settings-that-the-fuzzer-seldom-draws).

# The last check of the promises

A model that wrote none of the product listed what the requirements and the manual promise. It recorded every API call and the plant's trace on real
processes, on an ordinary fleet, while nodes and radios failed. A Python checker with its own topology and load flow, and no code of the product, then checked
each record. The checker is not part of the repository.

## Method

| set-up | records | what fails |
| --- | --- | --- |
| `up`, with concurrent operators and crews | 4 | Replicas, sites, controllers, radios, batteries and sources |
| The same with `--devices dnp3`; two with adapter processes | 5 | Those, and the adapter processes, which are paused |
| `up` with no operators, and faults on feeders in their normal state, for the time limits | 3 | Replicas and sources |
| `init` and `attach`, with two gateways for each substation. `init` then refused `reclose_s` and `start`, so the network lacks them. | 2 | Those of the first row, and gateways |

The records are from six commits between `806c5750` and `efb9f227`. Each has 8 to 60 feeders, three or five replicas, and 4 to 7 minutes of faults.
Others used the same 32 cores, at load averages of 50 to 210. Relays between the replicas made the partitions.
The operators tag, switch, approve, abort, and set modes, orders and allowances. Four writes in ten have a first attempt that may time out, and are then retried or cancelled.

In all there were 402,052 calls, 9,806 accepted writes, 940 faults, 53 lost sources and 85 empty batteries. The replicas had 160 kills, 23 of them with a lost or old disk,
107 pauses and 295 failures of a link, and those include 45 losses of the leader's site. There were also 44 gateway failures, 203 adapter pauses, 320 controller failures and 664 radio failures.

## Results

| promise | how it was checked | checks | failures |
| --- | --- | --- | --- |
| 1, faults | No close energizes a shown fault, makes a loop, or joins two sources. | 2,432 closes | 0 |
| 1, faults | No fault is energized over three times by commands and their recloses. | 639 | 0 |
| 1, reclosing | No reclose makes a loop, or meets a `start` switch that is opening. | 595 recloses | 0 |
| 1, sources | No close energizes a lost source, and no breaker opens before the delay. | 3,028 and 216 | 0 |
| 1, tags | No command or reclose energizes a confirmed tag or its zone, and no automatic close draws through one. | 17,289 pairs | 0 |
| 1, tags | Reclosing is blocked above a confirmed tag, and each block ends. | 24,270 and 931 | 0 |
| 1, tags | A tag that is called dead is dead, and none is confirmed on a lost source. | 33,279 and 237 | 0 |
| 2 | Each switch's epochs increase. | 4,305 commands | 1 wrong label |
| 3 | A load flow after each close, and the load allowances. | 2,370 and 83 | 0 |
| 4 | Each step of an applied plan was reached, and it was seen as applied in 5 s. | 4,044 and 269 | 0 |
| 5 | A majority preceded each close, and a grant opens only a dead switch. | 2,438 and 213 | 0 |
| 6 | Isolation and restoration from the lockout, and a tag's confirmation. | 47, 195 and 69 | 3 restorations |
| 6 | A momentary fault causes no move. | 17 | 0 |
| 7 | Each position was true within 5 s, and versions do not fall. | 1,815,616 positions | 0 |
| 7 | At most 5% are refused or unknown without a failure. | 667,839 states, 0.2% unknown | 0 |
| 8 | Holds, modes and approvals, stops of closing, and orders. | 140, 4,158, 2,406 and 1,980 | 0 |
| writes | Each is in the audit log once, in real-time order. Repeats agree, and cancelled ones have no effect. | 9,806, 7,586 and 608 | 0 |
| tag lists | Each is the state at its version. | 44,734 | 0 |
| events | Every replica has the same history, and streams lose and repeat nothing. | 53,986 messages | 0 |
| outages | A dead segment is listed or lies behind a candidate, and one that is listed as dead was dead. | 184,478 and 3,318,361 | 0 |
| feeders | A segment's supply is at most 5 s stale. | 592,744 | 17 laterals |
| report | A trunk segment's minutes match the plant's, within 3 s and 3 s more for each row. | 1,449 | 0 |

Commands energized a fault 105 times, with no line test. None of those faults was shown by the checker's rule, which excludes one that began on a dead bus or beside another.

Doctored records made each of the 21 new checks fail, and 14 of the earlier ones. Two `soak --ordinary` runs and a hurricane in `run --devices dnp3` combined the full equipment with sites and gateways.
The checker's rules for the plant found nothing in their traces. The auditor passed the hurricane, and failed both soaks on promise 6.

## The repeat on the frozen code

Nine records with new seeds followed the last fix: seven at `52f9b36d`, and two at `a1110f01`, which wraps lines and moves tests. Three are deployments from `init` with gateways and the full
equipment, and three use DNP3. They hold 254,411 calls, 6,546 accepted writes, 547 faults, 1,459 commanded closes, 315 recloses and 1,110,120 positions.
The failures include 94 replica kills, 30 losses of the leader's site, 97 gateway failures, 258 adapter pauses and 396 radio failures. Load averages were 40 to 130.

| check | result |
| --- | --- |
| Promises 1 to 5, 7 and 8, writes, events, outages and the report | No failure. |
| Promise 6 | All 33 isolations and 33 tags were in time. Of 94 restorations, two waited 95 s. Both zones were `unproved` after the failed tests of one reclose. |
| `GetFeeder` | Ten answers showed a dead lateral as live, each near a failure. |
| A hurricane over DNP3, with sites and gateways | The auditor and the checker passed it. |
| `soak --ordinary --feeders 40 --replicas 5 --gateways 2 --gateway-outage 17s --device-failures 0.2 --duration 5m --seed 46011` | It failed: four segments were stranded, two blocks ended late, and it reported one unapproved move. |
| The earlier releases' data and commands, and the returning last write | As below, with new seeds. |
| The tutorial's ordinary fleet, a tag behind an early open mark on a lost source, and an OpenDSS load shape in kW | As documented. The tag stays unconfirmed, and the import is refused. |

## Findings

| finding | outcome |
| --- | --- |
| A trunk fault behind a recloser that tests its shots left the laterals suspect. After `outages repair --found`, the zone stayed dead, for 130 and 176 s in two records. The simulated crew reports every lateral, so no sweep could show it. | Fixed in `b4f8c25a` by a retest. |
| The auditor dated an operator's close by the end of its travel. With a motor switch of 10 s, it then reported a close onto a live-line tag, and a forbidden move. | Fixed in `580177d0`. |
| The auditor failed a reclose block that a close with no line test had taken over from a tag. | `82d615e3` allows that. Such a block lasted 14 to 18 s past the close. |
| With adapter processes, one close in 264 moves had the previous command's epoch and plan in the trace. The replicas' log had the right ones. | Fixed in `2ef8250a`. The label raced the control. |
| All three soaks stranded load, part of it behind failed line tests. | Open. The last one's scenario strands load in `simulate` too, so the machine's load does not explain it. |
| In the last soak, two blocks outlasted their tag by 25 and 27 s. Two replicas had just lost their disks. | Open, and the cause is not traced. `simulate --seed 1` on that soak's files repeats it. |
| That soak reported an `unapproved_move` for a breaker that closed 1 s after a repair had requested its return to normal. The auditor allows that close. | Open. The soak's check of approvals knows no returns, so it can fail a correct run. |
| `GetFeeder` showed a blown fuse's lateral as live and known for over 5 s, and for 11 s in the longest traced case, each time within 10 s of a failure of a node or a controller. | Open. Nothing senses a fuse, and the failure delayed the incident. |
| The history logged a supply under a tag for one that lasted 0.08 s, and preceded the tag. The controllers' records had added that supply again. | Open. It was seen once. |
| A plan stays `running` while a released open waits for a switch whose battery is empty. | No promise covers it. |

The other three late restorations were zones that the failed tests of a reclose had reached, with no line test at any tie. A fault could have begun there unseen, so promise 1 keeps them dead.

## Flags that were the checker's errors

| flag | cause |
| --- | --- |
| A close in `advisory` mode with no approval | An accepted return to normal covered the switch, and the plan's purpose was `restoration`. The checker now follows the request, for the switch's own feeders. With the requests removed from a record, it flags those closes again. |
| A plan closed a switch that an operator had opened with no load | It recurred with another seed. A return to normal had been requested 1 s before the close, and that releases such a switch. |
| A reclose energized a tag | The test's crew had closed a manual switch onto the tag 0.3 s before, in the dead time. |
| Three closes energized a tag | Each was admitted behind an attested open fuse. The crew released the tag and replaced that fuse before the close ended. |
| Two writes were not in the audit log | They followed the last read of the history. |
| An allowance was exceeded | It had been cleared during the travel. |
| `ListPlans` was over 5 s behind | Two replicas and the witnesses were down, so its version stayed below an unacknowledged entry, as documented. |

## A returning last write

`deploy/last_write_test.go` loses a stop of closing with an old disk, and returns its only holder. A tie then stays open until the resume, whether or not the stop was acknowledged.
A script with the same steps fails on `6ad9d68`. The test does not need the commit index to be saved by its timer, so only the virtual-time test in `internal/replica` covers that.

## Earlier releases

`238b796`, `6ad9d68` and `bf84d1c9` each ran a storm on 40 feeders with tags, holds, modes and marks. Each was stopped with closes under way, once by SIGTERM and once by SIGKILL.
Its directory, its backup and an offline backup then opened with every tag, hold, mode, mark, fault, applied plan and event. No close or line test reached a located fault, a tag or a hold.

The 87 command lines taken from `bf84d1c9`'s README and manual exit with status 0, and each of its flags still exists. Storms, sweeps and benchmarks ran at a smaller size, and the tests and the model check did not run.
Its `fenmark` works as a client of the present replicas. Traces, scenarios and networks of all three releases are still read.

## Not checked

- A deployment with DNP3 adapters, since `attach` has none.
- More than 480 controllers, several machines, power cuts and clock faults.
- A killed adapter process, which the launcher does not restart, and real switchgear.
- Ratings with cold load, forecasts or phases. The checker's load flow has none of them.
- Wrong indicators, slow radios, slow disks, takeovers and changes of the group, except in the soaks and the hurricane.
- Unmarked moves of switches with no controller, and marks that precede their moves, apart from one case.
- Restorations that need a transfer or more than one close, and time limits beside operators.

# The check after the last fixes

A tester (a model that wrote none of the product) recorded clients and the plant on real processes at `2cc3aac0`, while nodes failed, and checked each record against the
requirements and [the guarantees](../docs/guarantees.md). No record has a lost write, a stale position or an unsafe close. The outages, one alarm and the report gave wrong answers, which are [listed below](#failures).

## Method

The load script and the Python checker are an earlier tester's, and extend those of [the last check](last-check.md). They use no code of the product, and are not part of the repository.
The tester read both first, and the checker detected each of 25 mutations of a new record. Operators tag, switch, approve, abort, and set modes, orders and allowances, while crews move switches by hand.

| set-up | seeds | what fails |
| --- | --- | --- |
| Three replicas with gateways, 14 ordinary feeders, and changes of tokens, certificates and the model | 1301, 1305, 1309 | Replicas, links, gateways, controllers, radios, batteries and sources |
| Three or five replicas | 1302, 1306 | A minority's disks are old, empty or corrupt, while other replicas lag or restart |
| Five replicas at three sites, with a voter | 1303, 1307 | As in the first row, and whole sites |
| No operators, 40 or 80 feeders, for the time limits | 1304, 1308, 1312, 1313 | Replicas and gateways, controllers in the first two, and nothing in the last |
| `up --devices dnp3`, with operators | 1310, 1311 | Replicas (no partitions), controllers, radios, batteries and sources |
| Tags and operators' moves only | 1314 | Nothing |

Each record has 170 or 200 s of load, and 60 s without. Together they hold 253,275 calls, 20,449 accepted writes, 531 faults, 19 lost sources and 1,290 commanded closes.
The replicas had 139 kills, 40 of them with a bad disk, 64 pauses and 124 failures of a link. There were 113 gateway failures, and 511 of controllers, radios and protection.
Others used the same 32 cores, at load averages of 27 to 265.

A new script made nine restores. Each took a backup during writes and a leader kill. An operator's open and a fault followed, then the loss of every replica's directory, and a second fault.

## Results

The numbers are those of the guarantees. Consecutive wrong answers about one feeder's supply count as one failure, and the report counts one for each segment.

| promise | how it was checked | checks | failures |
| --- | --- | --- | --- |
| 1, faults | No close energizes a shown fault. None makes a loop or joins sources. | 1,326 and 1,323 | 0 |
| 1, faults | Commands energize a fault at most three times, with one probe. | 33 | 0 |
| 1, tags | No close or reclose energizes a tag, or draws through one. No command or grant moves a tagged switch. | 2,860 and 13,407 | 0 |
| 1, tags | Reclosing is blocked above a confirmed tag. | 19,325 | 0 |
| 1, reclosing | Reclosers are blocked before a close with no line test. | 891 | 1, undecided |
| 1, reclosing | Nothing energizes a `start` switch that opens. No move precedes two failed recloses. | 882 and 270 | 0 |
| 2 | Each switch's epochs increase. | 2,337 | 0 |
| 3 | A load flow after each close, with no cold load. | 970 | 0 |
| 4 | Each step of an applied plan was reached, and the plan showed so in 5 s. | 2,232 and 259 | 0 |
| 5 | A majority preceded each close, and a grant opens only a dead switch. | 1,293 and 34 | 0 |
| 6 | Isolation starts in 3 s, and the supply side is restored in 30 s. | 27 and 12 | 0 |
| 7 | Each position was true within 5 s, and versions do not fall. | 304,609 and 17,188 | 0 |
| 7 | A switch with no controller shows its last mark. | 1,390,433 | 0 |
| 8 | Holds, modes, stops of closing, orders, and approvals and aborts. | 505, 2,020, 1,265, 1,253 and 2,114 | 0 |
| writes | Each is in the audit log once, in real-time order. | 20,449 | 0 |
| writes | Repeats agree. Dry runs, refused writes and cancelled ones have no effect. | 17,839 and 6,053 | 0 |
| reads | A tag list is the state at its version, and other reads are at most 5 s stale. | 9,367 and 111,521 | 0 |
| tags | A confirmation lasts, and comes in time. A tag's supply and its alarm are true. | 27,008, 2 and 15,923 | 0 |
| recovery | The cluster recovers from a minority of bad disks, and each replica serves at the end. | 27 and 45 | 0 |
| events | Replicas and streams have the same events, except for a named gap. | 695,997 | 0 |
| sources | Lost sources are listed once, and no close reaches one. Allowances bind, and have their alarm. | 7,222 and 21,410 | 0 |
| administration | A revoked token is refused, a model change is one entry, and a backup has each acknowledged write. | 11,060, 45 and 79 | 0 |
| restore | The backup's tags and both kinds of hold survive. Epochs increase, and positions are true. | 518, 18, 54 and 702 | 0 |
| restore | No close precedes the resume or energizes a fault. Healthy load is then restored. | 18 closes and 18 feeders | 0 |
| outages | Supplies, causes and next actions are true, and each dead segment is listed. | 4,042,297 | 39 |
| alarms | Each has a next action, and each customer who is out is in one. | 1,026,226 | 0 |
| alarms | `reclosing_left_blocked` is true. | 40 alarms, some repeated | 11 |
| report | A segment's minutes match the plant's within 3 s and 3 s more for each row. Its rows do not overlap. | 8,381 and 15,390 | 43 and 5 |

## Failures

"New" means that neither the README nor [the open leads](open-leads.md) listed it at that commit. None of these is fixed, and no new one in the table has a test.

| failure | count | cause | status |
| --- | --- | --- | --- |
| A blown fuse's lateral is shown as live, or is unlisted, for over 5 s. | 22 | Nothing senses a fuse, and its incident came late: after 13.5 s in the longest traced case. With no failure of a node, two took 5.7 and 7.6 s. | An open lead, but only around failures |
| A live segment is shown as dead for under 0.5 s. | 6 | In three, the completion of a transfer: `completed-transfer-logs-false-outage`. The others are inferences at a mark, a trip or an open, which the controllers' records withdrew. | Known, or of that kind |
| A supply is wrong for some seconds, with `unknown` set. | 7 | Five are beside a paused gateway or controller, which counts as silent only after 6 s. In two, one segment and its laterals were still shown as live 12 s into the loss of a substation's radio. That is not traced. | New |
| A dead trunk segment is shown as live for 1.1 s. | 4 | The leader inferred a supply after marks under several orders, while a crew had opened a tie that was still recorded closed. | New, in seed 1307 |
| The report counts 19 s of one outage twice. | 5 | After that false supply, the next outage of a segment with no sensor was dated from the first one's start, and the first one's rows stayed. Two model changes fell in that time. | New, and not repeated |
| The report lacks 9 to 47 s of a blown fuse's outage. | 14 | The interruption counts from a later outage of the trunk, or from the mark, and not from the fault current. | Mostly the stated limit of an unidentified fuse |
| The report misdates a segment by 7 to 14 s. | 18 | It has no sensor and follows its marks, or its only sensor had an empty battery. | Stated limits |
| The report adds 18 and 76 s to a lateral whose fuse a crew pulled. | 2 | The open mark was taken for a blown fuse. | A known exception in the one traced to an incident |
| Over DNP3, a healthy segment with no sensor is listed as `faulted`, and the report adds 22 and 82 s. | 9 | Both came within a second of an open by hand under an order. In seed 1310 a fuse of that zone had blown. In seed 1311 the feeder had no fault, and automation opened a switch beyond it. The cause is not traced. | New; nine shorter runs over DNP3 did not repeat it |
| `reclosing_left_blocked` names a block that has ended. | 11 | Both traced cases lasted about 1 s, on a follower just after a pause or a partition. Its survey of the links was probably older than its log. | New; two smaller runs did not repeat it |
| A breaker was not blocked for a close with no line test. | 1 | The two nearer reclosers were blocked, and the segment held no fault. A backup that is silent is exempt. A replica and a gateway had just failed, but the record does not show that the leader counted this breaker as silent. | Undecided, in seed 1312 |

The checker also prints cases for review, which the tables do not count. One of them led to the known issue `advised-patrol-omits-joined-laterals`, which repeats with no fault and no failure, and at `ec8eac45` too:

1. An operator opens a switch of one feeder. Under an order, a crew opens a manual switch of a second feeder, and closes a manual tie onto the dead section.
2. Both holds are released. The moved segment is `unproved`, and its next action names a patrol of its own incident's segments only (`explainUntested`).
3. That report, with no fault found, lists the healthy laterals beyond the tie as `faulted`, since its rule covers the whole zone. The load stays dead until they are reported too. The report's effect warns of that.

Of 29 listed faults whose zone held none, most that were traced follow that bug, a bad mark of an indicator, a pulled fuse, a silent tie, or the DNP3 failure above.
Several of them, four lateral incidents with no blown fuse, 16 alarms of overload or relief, and the load that stayed dead at the end were not traced to a cause.

## Flags that were the checker's errors

| flag | cause |
| --- | --- |
| A switch opened before two recloses had failed. | An operator had already cut its section off from the recloser. |
| Two blocks remained at the end. | Both reclosers were dead, and such a block [ends with the supply](../docs/reclosing.md#batteries). |

## Not checked

- The scale of the requirements: 1,500 feeders, 12,000 controllers and a storm of 90 minutes. One process for each device, and several machines.
- Time limits beside operators, in a storm, or for load beyond the fault. Promise 6 and a tag's confirmation time have few checks.
- Ratings with cold load, forecasts or phases, and the planner's optimality.
- Takeovers, changes of the group, upgrades, rotation of field keys, and the loss of a majority's disks without a restore.
- Slow or full disks, power cuts, clock faults, forged datagrams, wrong indicators and stuck switches.
- Adapter processes with their own settings, and real switchgear. The importer, the API's size and overload limits, and the console in a browser.
- Closes within 10 s of a move by hand in the same connected part, which the checks of faults, tags and ratings skip.

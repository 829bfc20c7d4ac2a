# The audit of ordinary equipment

## Problem

The auditor knew one kind of trip, sources that never fail, and one kind of tag. It had to learn reclosing, fuses, lost sources, batteries
and imperfect indicators from the promises alone, and keep its results for every file that uses none of them. A model wrote it, and wrote
none of the plant's or the supervisor's side.

## Design

- **Sequences are found before the replay**, from the switch and lockout records. The replay then knows at the first trip when the sequence
  will settle, and searches for no path in a dead time. Three faults in four are temporary, so most trips cost no load flow.
- **A lost source is a breaker's episode** with no move, so that holds, cold load and ratings follow it with the code that follows a switch.
- **Avoidable minutes come from a second replay** whose search has fewer obstacles. Sharing one search was rejected on paper: the two group
  the dead segments differently, so they also depend on different events.

## Where the promises leave room

| question | reading | counterexample to the other reading |
| --- | --- | --- |
| A fault vanishes in the trip that locks out, or a block locks the device out after it has vanished. Are there samples? | Yes, for each segment that stays dead after the lockout. | `clears_after` 3 with two dead times: the feeder is dead for good, and by the letter no limit would apply. |
| Does a failed reclose test count as a line test that has met a fault? | Yes. | A second fault lands in a dead time, the test fails on both, and a tie with no line test closes onto the second. **This reading is costly:** behind a recloser with a line test, each segment that only such a tie can restore is undecidable until a test from upstream can decide it. Excusing a test that a shown fault explains would restore them, and needs a change of the promise. |
| Is a reclose an automatic close that may not draw its supply through a tag? | No. | A tag needs blocks only in the devices that could energize it, so a recloser beyond it stays enabled, rightly. |
| May an operator energize a `live_line` tag? | Yes, once reclosing is blocked on the new path. A probe may not. | Otherwise no close could ever add a device to a tag, and the promise on such a close would be empty. |
| Does promise 3 cover a reclose? | Yes, once another close has changed its source's load. | The supervisor gives a tripped feeder's headroom away in a dead time. But a feeder at 99.9% in the normal state passes its rating by the cold load of one dead time, and nothing could prevent that. |
| May a `start` switch that began a grant's open dead finish it live? | No. | It drops the customers whom the reclose has just supplied. A generated hurricane did so twice. |
| Which fuses has a tag's crew attested? | Those above it that were open at its request. | A fuse that blows under a standing tag has been seen by nobody. |
| Which load stands behind a blown fuse in a path search? | Its own, with the cold load of its own outage. | The crew replaces the fuse just after the pickup. |
| Are a segment's dead times subtracted if it has no path? | Nothing before the lockout is subtracted. A segment that is blocked from the lockout on gives no sample. | Each segment with no tie would add a sample of the dead times alone, and lower the percentiles. |
| Does `isolate_s` count from the trip at a device with no `reclose_s`? | No, from the fault, as before. | The other reading would give every old file 80 ms more. |
| Is a round trip between sites a delay that suspends the time limits? | No. Only injected delays are. | Three sites at 250 ms would never have a limit. |
| Where is the radio worse than the reference? | At the switches of the fault, or of the outage and its path. | One narrowband substation would lift the limits of the whole utility. |
| Which limit has a lost source? | 30 s if no fault and no other loss is near it, and otherwise the storm's. | |
| Do a switch in doubt and a stop of closing make minutes unavoidable? | No. | A measure of speed would improve as the supervisor grew more cautious. |

The trace cannot show that a segment is never *called* dead during a loss of its source: queries hold only positions.

A path that keeps its limits at each forecast step can still break one, with cold load, at a scale between two steps. Counting such a path as blocked was built
and tested, and not kept: it takes a sample of `restore_s` from one old case, so it would loosen promise 6.

## Old files

617 runs of the released build (612 regression cases, 4 cases with fuses and a storm on 150 feeders) were audited again. In 616, each old field of the summary is equal.
The other has large capacitors and no tag, and `max_voltage_pu` blocks nine of its outages.

## Speed

The input is the worst two hours of a hurricane on 200 feeders, with 3,000 faults. The replicas were killed, and the kill was removed from the trace.
Nothing is then restored, so every healthy outage is late, which is the auditor's worst case. Each figure is one run on 4 shared cores.

| CPU seconds | first version | with the changes |
| --- | --- | --- |
| the measuring replay | 18 | 6 |
| avoidable minutes | 17 | 6 |
| undecidability, only for late or stranded outages | 80 | 45 |
| all, with the collector | 131 | 66 |
| wall time | 60 | 29 |

The four changes were timed only together. A change that moves no load no longer wakes the searches of its source. A search that keeps its paths at full cold
load needs no recheck each second. The three searches for undecidability share their load flows. Other histories begin after the segment's last lasting supply.
Growing cold load is now sampled at other moments, so a wait of hours can differ by a few seconds.

With the kill left in the trace, the worst ten minutes on 1,500 feeders (11,235 faults, 63,000 switches) did not finish in 100 s. Each waiting segment was
rechecked every second, although no time counts without a majority. With that recheck deferred, and the other histories derived once for both searches, it takes
20 s, 64 CPU seconds and 3.6 GB. The 200 feeders then take 25 s and 55 CPU seconds. The memory is that of up to 12 replays at once.

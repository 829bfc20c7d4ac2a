# The examination of a passage relied on records that showed nothing

| found by | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| `fuzz`, seed 20139 over DNP3 (`dnp3-trip-invents-blown-fuse`) | A recloser's trip listed a live lateral upstream as faulted. | Its adapter began a new history. That record reached beyond the passage and held no exit, which counted as proof of none. | The zone extends beyond a record that may begin after the passage. One that begins tripped explains the passage, if the outage behind it may have begun then. | `TestNewCabinetHidesNoExitOrTrip` |
| A tester (a model), as `tie-in-doubt-invents-blown-fuse` | After a restart on two replicas with a silent tie, a temporary fault listed a lateral of each zone upstream as faulted. | The unproved election left the tie in doubt, so an undirected flag had a source on each side, and was no exit. | No command closes a loop, so such a tie counts only for a switch with no other source. If a flag still has two directions, a sole candidate is `possible_trip`. | `TestTieThatOnlyALostEntryMayHaveClosedReversesNoUndirectedFlag`, `TestDowntimeGivesAnUndirectedFlagOneDirection` |
| The same tester, as `new-cabinet-invents-fuses-on-backup`. The script of the row above still failed too. | A tie with a new cabinet, or one that had never reported, listed a lateral of each zone that a current had crossed. | The first fix covered only one kind of doubt. | Of two possible sources, one behind an indicator that recorded no current is ruled out. | `TestUndirectedFlagComesFromTheSideWhoseIndicatorsFlagged` |
| The full `ice-days`, seed 1 | The live lateral `f3-b98` counted as out for 54 hours. | An indicator missed the current of a recloser's trip further out, so the zone before it had no exit. | The zone extends beyond an indicator that missed a reported trip which only it supplied. The storm was not run again. | `TestTripBeyondAnIndicatorThatMissedItBlowsNoFuse` |
| `fuzz`, seed 57000200 over DNP3 | A blown fuse was not listed. | The neighbour's shots explained its passage, through the open tie of a switching order. | A tie whose far side lost voltage alone joins nothing, as was already so for a marked one. | `TestTripBeyondTheOpenTieOfAnOrderExplainsNoPassage` |

**Cost.** A fuse that blows beside a new cabinet, or in a possible loop, is now one of several `possible_trip` laterals, so the report counts it only once a crew has found it.

Seed 57000032 over DNP3 newly fails the check of estimates. Its shrunk case is the limit below, and fails without these changes too.

## Other unlisted fuses over DNP3

Of the 500 seeds from 57000000 with `--ordinary --practices --devices dnp3 --with fuses`, eight left a blown fuse unlisted, and seven were shrunk. One is 57000200.
In the other six (57000043, 57000102, 57000139, 57000183, 57000239 and 57000378), a second fault further out was cleared within 60 ms of the fuse, through the same indicator.
Its flag rose once, and one exit or trip explained it. The second fault alone gives the same flags and voltages, so the guarantees state that limit, and the case `fuse-shares-flag-with-further-fault` marks it.
Only the load of the zone differs. Its meters are not sampled together, and the second fault changes them by far more, so that was not tried.

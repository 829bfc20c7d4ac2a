# Lateral incidents

**Problem.** Unexplained fault current flagged each fuse that might have cleared it as a *possible trip*, and other rules guessed which had blown. One fault
raised an alarm for each fuse, a wrong guess ended a restriction, and the flags blocked the trunk.

**Choice.** One passage with no exit and no trip opens one logged incident, with its candidates. It restricts two things separately: a candidate may be
open until its mark, and its segments may hold a fault until their repair report or a measured supply. A close ignores the restriction if its supply
must pass the candidate and nobody has marked it, because the fault is then behind an open fuse. The drop in the controller's current ranks the candidates,
and no decision reads that ranking. The possible trips that format 3 logged together on one feeder become one incident, in which a finding releases no other candidate.

| Evidence | Effect | Why |
| --- | --- | --- |
| A report of a found fault, or of none behind a fuse that was found open | Ends the search | One passage is cleared by one switch. The fuses on the supply side stay unless this one was seen open, since it may have failed. |
| A found fault behind a fuse in doubt, while both sides of that fuse are dead | None on the other candidates | That fault may have begun in the outage, with no passage. The report used to unlist the lateral whose fuse had blown. |
| An open mark | Dates the outage from the passage, and locates the fault there. The other candidates stay. | A crew may have pulled that fuse for other work. |
| A closed mark | Ends only that candidate's doubt about its position | An early mark, a replacement and an inspection are the same request. |
| A closed mark within 5 s of an unexplained passage | None | It reports the close that blew the fuse. |
| A mark whose zone has yet to report | Restricts the lateral until it has | The passage may still be on the radio. This replaces a finding that no report could end. |

**Tried and removed.** Narrowing the candidates to the one whose controllers lost voltage dropped a second fuse that had blown at the same time.
Ending the search at an open mark cleared the true fault when a crew pulled another fuse.

**Measurements.** 800 fuzz seeds with fused laterals added to the generator failed 18 times on the third release. 400 of them failed 5 times with incidents, and none
with an unsafe close: 3 because a model change gave a lateral a controller and so a stricter verdict, and 2 that strand load. Another 800, with the kind `fuse`, failed 6 times: 4 strand or delay load,
and the check of estimates rejects one stricter verdict and one hold that a repair report ended. A seventh cleared a fault behind a missed indicator, and is now
the regression case `fuse-behind-missed-indicator-that-opens`.

**Open.**

- `shared-passage-unlists-second-fuse`: a real indicator latches one passage for two fuses that blow together. A found fault behind one then releases the other, whose customers must call.
  Its fuse is open, so no close reaches that fault. The plant latches two passages, which give two incidents, so the test makes the indicators miss the second.
  The measured load cannot decide it: laterals of 900 and 100 kW gave a drop of 1,014 kW, and the first alone, 15% above its nominal load, gave 1,006 kW.
  By the time of a repair the trunk's load has drifted by more than that, so waiting for its return was not built.
  A drop of over four times the found lateral's load now opens a second incident. The factor allows for a lateral on one phase and for cold load, and the drop is bounded
  from below, with every earlier candidate taken as open. Below that factor, the limit stays.
- A fault that begins and is repaired in an outage of the trunk, but is reported only after it, ends the search unless the report gives its time. With no time, it equals the ordinary report.
- A closed mark of a candidate can block its trunk: see [the faults behind fuses](bugs/faults-behind-fuses.md).
- An incident with several candidates is not in the repair queue, since nothing is known to be dead.

**What cumulative counters must keep.** They replace the source of verdicts, and not the restrictions: incidents, unexamined marks, failed tests and holds stay logged
records. Ordinary laterals stay outside the judgement. An entry that is left over in a zone that stayed live is an incident, one for each count, which also cures the
shared passage above. Before a trip, an exit into a zone with fuses may have ended there, so it proves nothing about the trip. A suspect should record which
reports it lacks, so that they can end it. Grants and the present estimator assume a directed indicator at every controller, and no reclosing.

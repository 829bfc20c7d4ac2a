# One function lowers a verdict

**Problem.** Any stage could write a segment's record, and nothing checked a transition. A review (by a model) traced several cleared faults to that: a report of the wrong time, and a count that had only lost evidence.

**Decision.** `Draft.LowerVerdict` is the only writer of a segment, and `UpdateSegment` calls it with no proof. It orders the verdicts by what a close needs: nothing, a line test, reports, a repair.
A fall needs a proof of the segment, or a supply in its zone, that is later than the outage by log time or by the outage's number.

| proof | may leave |
| --- | --- |
| Repair report, lasting supply, passed line test, later by log time | nothing |
| The same, later only by outage number | a wait for reports, since an unreported outage may have followed |
| Balanced counts | nothing of the counted verdict, and of an imposed one only if silence caused it |
| Counts that refute the location | a line test |
| Counts that lack a report | a line test, and only after a wait: never after a located fault |
| Supply of the trunk | nothing of a fused segment's doubt, since a fault there blows its fuse or locates the zone again |

A refused update keeps the verdict, counts `verdict_lowering_refused`, and logs an error. That counter fails every test of the leader's fixture, and a `fuzz` case as `unproved_lowering`.

**Options.**

- A check only in the judge would have left the three other writers unchecked.
- No fall from located to a line test at all: an earlier review measured 11 broken cases for that, in which a later report shows that an indicator was wrong. So a refutation stays, and lost evidence is refused.
- The last row is not a lasting supply. Waiting for one would keep every lateral of a restored zone listed as dead for another second, and its next trip restricts it again anyway.

**Lasting supply** had four definitions that differed by their drift terms. `switchio.HasOutlastedTrip` is now the only one, with the longest of those times.

**The oracle.** Three rules that overrode the count rule in the judge read only the zone's flags. They moved into `evidence.Assess`, where the oracle checks them.
The rest of `countSection` needs the log or the contacts. Two of its steps still lower a result outside the oracle: a segment behind a fuse that no passage is left for, and a segment whose own outage no controller has sensed. Only `fuzz` checks those.

A change of the model builds its records in one snapshot, and does not pass this function. It takes the highest verdict of a segment's predecessors.

# Verdicts changed with no new observation

Found by `fenmark fuzz`, as `wrong_estimate`. Each row names its regression cases.

| Case | Cause | Fix |
| --- | --- | --- |
| `seed-200080359`, `seed-200091058`, `seed-200031921` | Switching and earlier compactions had separated a dead segment from a switch on whose events its verdict rested. Their compaction carried no finding for it, and once **cleared a segment of a fault's zone**. | A compaction compares the verdicts of all dead segments within three open switches, and logs the earlier finding of each that changed, in the same entry. |
| `seed-200095690` | Only a distant switch of the trip proved that a repair report had followed it. The verdict depended on whether an earlier question had read that switch. | The search reads the whole trip first. |
| `seed-300040903` | A finding from before the reports was carried again with the number of a repaired outage, so that earlier repair ended it. | It takes no such number, and still needs a later repair or a supply. |
| `seed-200031920` | Beside an indicator marked bad, a segment showed as located while reports were awaited, and as doubtful once they timed out. | It is pending until then, which allows no close either. |
| `mark-during-unanswered-test` | A mark logged segments as reached by a line test that had yet to happen. A grant then cut them off. | A mark logs nothing about an unanswered test. |
| `seed-200085110` | The check was wrong. An unmarked close by hand caused a trip, after which a grant cut a segment off from a line test. The check excused such a close only beside the segments that the test did reach. | It also does so beside those that the estimate assumed, until the mark is due. |

**Cost.** Two more estimates of the nearby dead segments for each compaction (not measured).

**Limit.** Three open switches is a bound on that work, not a proof that no verdict further away can change.

# Plans showed as applied late in a blackout

**Found** by `fenmark bench blackout`: 157 to 712 plans showed as applied more than 5 s after their last move, against promise 4.

**Cause.** A plan shows as applied after its last report is logged and, while a replica is down, after the witnesses have then answered a poll.
Under overload each of the two reports waited in two queues.

- The loop took 96 KB of urgent reports in a turn, about 600 controllers with their copies. The rest waited in the order of arrival, where the core could not select among them.
- In the core, a report waited for the turn of its region. In [the closed-loop model](../dividing-the-leader.md#how-it-was-measured) that took up to 1.8 s, and the secured index stood still for 3 s after the kill.

**Fix.** The loop takes up to 2 MB in a turn, and the core queues them. The reports of the witnesses, and of the switches with an unfinished step, are never deferred.

| on an idle 32-core machine, seed 910277 | violations |
| --- | --- |
| the larger intake and the witnesses' exemption, with the larger rounds of planning | 1,414, 806, 335 |
| the same with later changes, and huge pages for the whole heap | 107 |
| with the exemption of the plans' switches | 0 |

So the first half alone made the count worse. I did not trace why; the leader then had more plans in progress. [The design's entry](../dividing-the-leader.md#result) has three later runs, with 1, 0 and 0 plans late. **The one that remains was not traced.**

**Cost.** A command's result is now logged apart from its neighbours' reports, so its outage is estimated once more. In those last two runs p50 rose from 3.9 to 5.0 s, while p99 fell from 25.1 to 20.1 s.

**What failed.** Taking fewer reports in a turn, to keep turns short, gave 2,372 violations. In the model at a quarter of the speed, whose turns take 0.5 s, the exemption raised
the violations from 121 to 1,521: the way from a move to a listed plan takes about ten turns there. So a leader with much longer turns will still show plans late.

**Test.** `TestReportsThatPlansAwaitAreNotDeferred` fails without either exemption. The limit of the loop's intake has no test. A simulated storm with one region in a turn
showed no difference in the delays, so it was not kept.

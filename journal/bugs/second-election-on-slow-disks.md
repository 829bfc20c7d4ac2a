# Plans showed as applied late on slow disks, or through a lossy leader

Found by `fenmark fuzz` (seeds 20429783, 29820673 and 210015348), as the remainder of [K15](k15-plan-shown-applied-late.md).

| cause | fix |
| --- | --- |
| Each replica saved a skipped term at once. With 500 ms syncs, its vote waited for that write and then for its own. | A skipped term waits up to 2 s for a write that a message needs. |
| Only recovering peers were told of a skip, so the others campaigned once in vain. | Every peer is told. |
| A replica lowered its floor, and skipped terms, while the others were saving their votes. That cost a second election. | It waits for those votes. |
| A new leader that lost 80% of its datagrams needed 6 to 9 s for a verdict on a slow radio, and polled the witnesses through that link meanwhile. | It sends its first 12 probes quickly. Once its link is merely suspect, the best follower carries its polls and commands. |

The table gives the runs that broke promise 4, in 200 simulation seeds.

| case | before | after |
| --- | --- | --- |
| `second-election-on-slow-disks` | 3 | 0 |
| `two-restarts-on-slow-disks` | 5 | 1 |
| `lossy-leader-on-slow-radio` | 39 | 3 |

The last two have a radio with a median delay of 400 ms each way, and 2 s at p99. Their remaining runs are 0.1 to 0.6 s late.
In the first of them, six witnesses took 1.75 s to answer the recovery, the vote and the first entry took 1 s, and the plan's entry and five witnesses' saves took 2.2 s. Safety needs each of those steps, in that order.

A delay of 650 ms for the skip's write was too short with 100 ms links: the write then began just before the vote. Polling the witnesses during the election gained nothing in 500 seeds.
With no limit of 400 ms on the first probes, they overloaded a narrow collector.

**Cost.** One more hop for commands while the leader's link is suspect.

**Tests.** Those three cases of `TestRegressions` in `internal/check/fuzz`. `two-restarts-on-slow-disks` is expected to fail, which it does under seed 24.

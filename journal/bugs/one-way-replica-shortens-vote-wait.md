# A candidate gave up on a slow voter, counting on a replica that received nothing

Found by `fuzz`, seeds 600014611 and 600060119, as plans that showed as `applied` late.

**Cause.** A candidate waits for the disks of the fastest majority that it hears. A replica that could send but not receive counted with its fast disk, and never voted.
The only real voter needed two syncs of 500 ms. The candidate began a new term just before that vote arrived, three times in a row.

**Fix.** A peer does not count in a term in which it sends a pre-vote from an earlier term, or a message that lacks the candidate's present incarnation. Only timing changes.

| failed runs, of 60 seeds | before | pre-votes only | both |
| --- | --- | --- | --- |
| `one-way-replica-beside-slow-voter` | 21 | 0 | 0 |
| `one-way-replica-beside-restarted-slow-voter` | 4 | 1 | 0 |

**What stays late.** `two-restarts-on-slow-disks` failed 1 of 100 seeds, by 18 ms, with one election. On its radio, with a median of 400 ms each way, the witnesses took 2.1 s for the recovery, and the vote and the first entry took 1.2 s.
The plan's entry and the witnesses' saves took 1.7 s. [Safety needs those steps in that order](second-election-on-slow-disks.md).

**Tests.** Those cases of `TestRegressions`.

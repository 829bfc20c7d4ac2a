# The documents contradicted each other in 21 places

Found by a model that listed every promise of `6ad9d68`. Limits had also been added to docs/guarantees.md after failing runs, so defects read as part of the promises.

**Fix.** The stronger promise stands unless it is impossible. "Known exceptions" keeps only what no supervisor could avoid, and defects go to the README's known issues.
"The specification" is the statement of the promises from which the auditor was written.

| | subject | settlement |
| --- | --- | --- |
| 1 | Dead closes | The supervisor commands them in retests (`admit.CheckDeadClose`). docs/plant.md was outdated. |
| 2 | Final plan states | Only `applied` is final, since promise 4 needs a plan whose moves all happened to show as applied. The schema's comment was outdated. |
| 3 | `no_tie` | The cause is `no_path`. The schema's comment was wrong. |
| 4 | Stale reads | `ListPlans` is at most 5 s stale, or refused. `GetStatus` and `GetHealth` give a replica's own view, to diagnose a lost majority. |
| 5 | Exceptions to promise 1 | There are two, and anything else is a defect. The limit of three energizations, which the auditor checks, is now stated. |
| 6 | Exceptions to promise 4 | A saturated collector stays, since no plan can be shown before its reports arrive. The slow election was a [defect](slow-recovery-then-handover.md). |
| 7 | Later load in promise 3 | It covers every later forecast step and cold load, and the auditor checks an island again at each. |
| 8 | The auditor's excuses | Witnesses are the price of losing no write, a hold or stop must block under promise 8, and supply refutes a failed test. **Open:** the 1 s with a majority that a located fault needs is not shown to be necessary. |
| 9 | Undecidable; `transfer_s` | The auditor's definition uses more readings, so it excuses less, and stands. An operator's open takes a hold, so promise 8 rules out a time limit for it. |
| 10 | Probes | One for each fault, as the auditor checks. The supervisor allows another only after a repair report or a supply, or if the first tested nothing. |
| 11 | Tags and lost disks | A confirmed tag survives any minority of lost disks. Surviving every loss is impossible: a backup holds no later tag. |
| 12 | Holds | Promise 8 states that a person's action stands. A missed hold is a defect. |
| 13 | Failure rates | docs/performance.md alone gives the rate, with its commit: 21 in 100,000 at `4930b6d`. |
| 14 | Elections in a storm | A storm must cause none. **Open:** those at a million controllers are a defect, and were not measured again. |
| 15 | Slow disks and expiry | A command expires after 1.95 s (`fieldlink.CommandLifetime`), syncs included, which promise 5 needs. Only a minority of slow disks delays none. |
| 16 | Suspends | Coinciding pauses are no longer excepted. A majority whose clocks all stop has no evidence of it until a report arrives, so that stays an assumption. |
| 17 | Imported voltage limit | It is the highest of the lower limits, which is the stricter. The changelog was wrong. |
| 18 | Body size | `ChangeModel` takes 2,000 MiB, and docs/api.md now says so. |
| 19 | Tokens | Every call needs one. The address that `demo`, `up` and `attach` print includes it. |
| 20 | Gaps in the history | Every gap is named. A crash's is filled, and a restore's cannot be, since the events are gone. |
| 21 | Replica count | `init` and scenarios accept 1 to 9. A deployment uses three or five, to survive a loss. |

**Cost.** None: only text changed.

**Test.** None compares prose with code. `TestTutorial` in `internal/console` covers the tutorial's steps in the console.

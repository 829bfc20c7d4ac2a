# A majority that was late, or refused queries

Sixteen of 225,000 fuzz seeds broke promise 4 or 7 while a majority was reachable. Fifteen had shrunk cases, and all of those now pass.

| cause | seeds | change |
| --- | --- | --- |
| A campaign waited for three times the last sync, up to 10 s. That sync could date from a pause, or from a disk that had recovered. A slow voter could also go unnoticed. | 2423502, 20436295, 20593187, 20415914, 20424363, 20429783, 20514574, 20533598 | Voters announce a running write, and the wait ends 300 ms after the last (6d22c38). |
| The peers also waited for votes in the term to which a recovery had skipped. This cost 1.3 s with 500 ms syncs. | 20429783, unshrunk | They wait only in a term with a candidate (ceda27d). |
| A replica that keeps a diverged log refused every query. | 20460575, 20574582, 2511934 | It forwards them to the leader (744cdcb). |
| A close by hand showed in the voltage before the contacts, so the refused command failed its plan. | 2513744, 2511013 | The plan waits for a status from `sense_ms` later (054233c). |
| An open that awaited approval stayed proposed while its open switch was unverified. | 20521761, 20451198 | The step is done, and none is proposed (e2741b3). Admission still counts the switch as closed. |

Two first guesses were wrong. Seed 2423502 looked like an effect of the stopped clock, but the replica that did not vote was another, which had been paused.
Not proposing the open of an unverified switch fixed neither of its seeds, whose steps were already in a plan.

A test write would also have refreshed the sync time. It was not built, because on a slow disk it delays the vote's own write.

## What remains

- In 20478430, a plan fails because an open expired, and the controller starts the same open under its grant about 1 ms later. The leader cannot know of that move.
- Unshrunk, 20460575 and 20574582 lose an operator's write to a rollback that nobody can see. All closing then stops by design, so the first breaks promise 6 and the second strands load.

Of 6,000 new seeds, none broke a promise. Three strand load (31000412, 31002379 and 32000581), and they also fail without these changes.

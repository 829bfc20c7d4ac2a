# Bounding the load on a backup

## Problem

Promise 3 needs an upper bound on every segment's load, and promise 6 allows that bound 2% of slack.
In 200,000 fuzz seeds, about 20 left a restorable segment dead because the bound was too high.
With a cold-load ramp of 2 s, 2% is about 50 ms of outage, which is less than one radio delay.

## Causes

| cause | seed | fix | regression |
| --- | --- | --- | --- |
| An outage ended when the leader learned of it, which is a radio delay late. | 3045740 | The switch measures the outage, and a live side's status gives its loss number and duration. | `cold-load-overstated-by-radio-delay` |
| After a failover, a close was charged the cold load of its expiry. | 3102323 | The log holds the boundary switches' loss numbers, so any later leader can match that duration and lower the factor. | `cold-load-of-close-read-back-after-failover` |
| A crew ended an outage while no leader ran, so it had no known start. | 5000674 | The loss numbers are logged with the first plan, and not only with a close. | `cold-load-after-unseen-close-by-hand` |
| A segment behind a recloser with no controller had no known start. | 5000535 | It takes the earliest loss of its nearest measured neighbours. | `cold-load-behind-manual-recloser` |
| A current sampled before a cold load ended was compared with the load after it. | 3106127 | The comparison uses the load at the sampling time. | `current-sampled-before-cold-load-ends` |
| Load that arrived through a tie closed by hand was credited to the feeder's own segments. | 4083687 | Such a close discards the measured factors of both feeders. | `measured-load-of-unseen-closed-tie` |
| A plan that waited for approval held its backup's capacity. | 6001227 | It reserves only against other proposals. | `unapproved-plan-holds-backup-capacity` |
| A silent recloser tripped, and the dead load behind it still counted. | 3006855, 7005645 | An upstream switch that stays live reports the passage, and the leader logs the trip if only one recloser fits. | `silent-recloser-trips-on-backup`, `manual-recloser-trips-behind-tie` |
| The planner took an in-doubt switch as open, and admission as closed, so one close was refused without end. | 4011925 | After a refusal, the planner counts that load too. | `in-doubt-load-leaves-room-for-smaller-pickup` |

## Options not taken

| option | why not |
| --- | --- |
| Log the loss time | Log time is a lower bound on elapsed time, and an outage needs an upper bound. |
| Report only when voltage returned | The time of receipt bounds it no better than one radio delay, and a restarted leader lacks the start. |
| Accept any live side's last duration | A later, shorter outage would hide an earlier one. The loss number excludes that. |
| Infer dead load from the breaker's current | Load may be below the forecast, and return to it after the close. |

## Checking the bounds

The auditor sees a bound that is too low only if a rating also binds: 30,000 seeds passed with the
first defect below. So a temporary check compared each segment's highest logged factor with the true
factor of each restoration in the trace, and each inferred trip with the trace's trips. It is not in the
repository. The runs always drew `load` and `tight-ratings`, and left out `perturb`, whose model changes rename segments.

| rule for the start of an outage | seeds | restorations | seeds with a low factor | inferred trips (false) |
| --- | --- | --- | --- | --- |
| A live status precedes the outage if its loss number is the previous outage's | 24,000 | 107,026 | 13 | 170 (0) |
| Only if it has seen no loss, or this leader received it before logging the outage | 30,000 | 133,969 | 2 | 397 (0) |
| The same, and an outage that a crew's close interrupts keeps its first start | 24,000 | 107,806 | 0 | 313 (0) |

The first rule failed because a segment behind a silent open switch can be logged live in error. Its
"previous" outage is then still in progress. The original rule, receipt before `DiedBefore`, failed after a
state reload, which resets that time. In the last run, 6% of the restorations had a logged factor
more than 3% above the true one; that count includes segments with a longer outage elsewhere in the run.

## What remains

Each of these fits two states of the plant that give the same statuses.

| seed | the other state |
| --- | --- |
| 4116622: a leaf segment with only silent controllers stays dead, because one of them opened under its grant. | That switch missed its peer's report and stayed closed, so the segment is live. |
| 6406252: a stuck tie's controller goes silent during a close, and nothing measures the segment. | The tie closed. |
| 3006060: a crew closes a tie that has no controller, and reports nothing. | The feeder's own load has doubled. |

The bound can still be too low if a crew closes onto a fault long after an admitted close has failed,
or if a whole outage and its close by hand go unseen on a segment whose last logged outage was longer. The switch's duration is trusted to 20 ms. A passage with no
loss of voltage is taken as a recloser's trip, since the model has no fuses.

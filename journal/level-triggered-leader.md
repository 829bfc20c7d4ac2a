# A level-triggered leader, and telemetry in every replica

## Problem

The leader must survive a failover in mid-plan with its first close inside 0.6 s, while evidence arrives
late, twice, out of order or never.

## Options

| Option | Verdict |
| --- | --- |
| An incident state machine that consumes events | Not built. Each lost or reordered event needs its own recovery path, and a new leader must rebuild the machine's position. |
| Derive the next action from the log and the newest statuses, whenever anything is marked due | Chosen. A new leader marks everything as due. |
| Controllers send only to the leader; a new leader polls them all | Not built. Polling 200 controllers takes 0.4 s of a collector, ahead of the commands. |
| Each replica relays every status to the others, and can bound any other's clock | Chosen. Followers answer queries, and the new leader's first close came 0.30 s after the kill at 120,000 controllers. |
| Clear passage flags by command | Not built. A flag tied to its loss of voltage by reading number needs no clearing, and a stale latch cannot mask a later fault. |
| Lock a source for each plan | Not built. It would serialize a burst. Plans are made on the projected state, and each close is admitted on the worst case. |

The first end-to-end simulation, 100 feeders and 60 faults, passed with no violation.

## What went wrong

| Symptom | Cause | Change |
| --- | --- | --- |
| Elections in a loop after a majority returned (terms 2 to 10 in 9 s) | With every tie in doubt, each supply walk spanned the utility: 1.2 s for each new leader. The first guess, the planner, was wrong; a profile showed it. | Walks stop at the first source, and a Step's planning is bounded. |
| No recovery from 3,000 faults in 20 s | One dead area of thousands of segments made plan updates cubic: up to 15 s in a turn. | Linear updates; the longest turn is about 0.2 s. |
| A plan ended `failed` with all its steps reached | It was amended after a failure, and moved one switch twice. | A plan ends at its first failed step, and moves each switch once. |
| Two plans undid each other every 6 s | A pending return to normal reversed a transfer before its pickup. | A transfer withdraws the request. |
| Load stranded for 15 minutes | Cold load was held at the value admitted for the command's expiry, or at the maximum after a restart. | The read-back uses the measured outage. |
| A slow-mesh storm left 8 feeders unplanned for 70 s | A blocked step's timeout restarted with each new stamp. | Waiting for a stamp leaves the timeout running. |

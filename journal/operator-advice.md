# What operators are told

## Problem

An operator's trial of 238b796 found the switching right and the screens wrong. Three pieces of code explained one outage: the alarm queue
classified incidents from the log, the leader explained segments, and the page added fixed sentences. So the queue said that automation was
at work while closing was stopped, and one incident showed 2,008, 928 and 861 customers out on three screens.

## Where a cause comes from

| option | verdict |
| --- | --- |
| Ask the leader about every dead segment | Not built. Each answer is a planner search on the event loop, and a follower would show nothing during a failover. |
| Log the cause with the segment | Not built. It adds a search and a record to the restoration path, for a display. |
| Derive it from the log, and ask the leader only for the rest | Chosen. `supervisor/advice` is pure, and serves the API, the alarms, the refusals and the dry runs. |

The log shows faults, tags, holds, modes, plans and blocked ties. It does not show which limit binds, or which evidence is awaited. For those, the
replica that serves the queue asks the leader about at most 16 segments a second, and only once they have been dead for 3 s.

The queue has one row for each fault, and one for each other reason on a feeder. Every dead segment is in exactly one row, and all other counts are
sums of rows. Rows for incidents could not give that, since an incident can cross a tie. A test checks the sums on 1,000 random states.

The survey, off the event loop, took 1.8 ms for 12,000 switches with 400 faults and 27 ms for 120,000 with 4,000 (one run of `BenchmarkReadModels`).
The figures recorded for 238b796 are 1.2 and 18 to 21 ms. One feeder's detail stayed at 0.14 and 0.29 ms.

One run of `TestMeasureSpeed` with 1,500 feeders and 108 faults, on a shared 32-core machine at a load average of 30:

| | now: median (worst) | recorded for 238b796 |
| --- | --- | --- |
| address to drawn overview | 600 ms (791) | 229 to 359 ms |
| opening a feeder | 119 ms (179) | 41 to 68 ms |
| fault to diagram and alarm | 450 ms (607) | 331 to 431 ms |
| leader's loop busy, with no console and with 50 | 7.6% and 14.5% | 5.6 to 7.0% and 6.5 to 9.4% |

The two versions were not run alternately. Each read now also waits for a new proof of the view, and that cost was not separated from this change's.

## Cancelling a sent write

Stopping the retries is not enough, since a request that is already in the network can commit later. Looking the key up is not enough either: "not yet"
can become "yes". `CancelWrite` logs a receipt under the write's own idempotency key. Whichever of the two commits first wins, so the answer is final.
It needs no new record type. The browser test delivers the held request after the cancellation, and it is refused.

## What failed

- **Effects in every write's response.** A repeat must return the first response, and the receipt does not hold the effects. The failover test caught
  that. Only a dry run returns them now, and both clients make one just before the write.
- **The leader's cause always first.** In the storm of 20 faults, a refusal that was seconds old replaced "cut off by the fault in f7-b83", and put three
  urgent rows above the first repair. A cause that passes within seconds no longer replaces one from the log.
- **Urgency from the age of the outage alone.** After each repair, the plan that restored the old outage showed as urgent. A new plan now has its own 10 s.
- **Ranks beside kW.** Rank 3 restored 966 kW and rank 4 restored 3,177, because the order is by weight. The row now says when priority load is included.
- **Counting an earlier outage in SAIFI** was considered for the report. It would count one interruption in two periods, so only its minutes are carried over.
- **"Fault zone" for every segment that the planner left out.** One run of that storm told the operator to patrol 728 customers' healthy segment. The cause
  is now given only where closed switches join the segment to a fault.
- **Trusting the logged voltage alone.** In that storm's return to normal, the leader kept a live segment logged as dead, so a tag on it would have been told "dead".
  A crew is now told that only if the switch positions agree.

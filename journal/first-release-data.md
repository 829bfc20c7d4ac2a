# Opening the first release's data

## Problem

The log's schema, the field format and the history store all changed, and what `238b796` stored must open whole.

## The fixture

Encoding old records in a test would check only what its author remembered. `deploy/testdata/record.sh` instead runs the released programs, and stops them
with closes under way. The archive has 86 KB. Its keys protect nothing, and the tests give its authority new dates, so it cannot expire. A snapshot normally takes 50,000 entries, so the
script gets one through a restore.

The tests' first version expected a proposed plan to survive a restore. A restore cancels unfinished plans and proposes them again; only a restart keeps their ids.

## A wider check, run once

Twelve storms of 20 faults in 10 s on 24 feeders were stopped after 6 s under the released programs, and resumed under both releases. No resumed run tripped
protection. Eight ended with the same dead segments and causes. The differences come from a simulated switch resuming as a new cabinet, without its events:

- A trip in the last 0.2 s, which the log did not yet hold, is located by line tests. The released plant kept its passage latches.
- No switch can bound the length of an outage, so the full cold load is assumed. In three storms one more segment stayed dead for a rating, probably for that reason.

In the twelfth, a failed test's set had one more member when the run ended, 15 s after the resumption.

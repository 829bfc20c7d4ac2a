# A step of the wall clock changed the report

## Problem

The history subtracted one wall time from another. After a step of an hour forward, a run of 40 s had a CAIDI of
61 minutes. After a step back, the last incidents lay in the future, and the report omitted them.

## Options

- **Measure by log time.** It ignores steps, but it omits a downtime that no cabinet clock spans, so a cluster that
  resumes after a day would shorten its outages by a day.
- **Log a clock that never steps.** After the correction of a wrong clock, every later event would keep the wrong date.
- **Log each step** (chosen). Events keep their times, and a report converts earlier ones to the present clock.

## Telling a step from elapsed time

Within a term, a step is a change of the wall clock that the monotonic clock lacks. A suspend of the whole majority
looks the same, so a gain waits up to 3 s for the cabinet clocks to show a suspend, or until a supply changes. Logging
it at once and withdrawing it later would misdate the outages that are reported on resuming.

Across an election, the log holds a few cabinets' clock readings with a wall time, renewed each minute in an entry that
is written anyway. A new leader first took a negative difference from the last entry as the step. That was short by the
2 s since that entry, so the cabinets are now asked first.

Only `outage_offset_ms`, which no switching reads, is moved. Moving `dead_since_wall_ms` after a wrong verdict would
shorten a dead time, and with it a cold load.

`TestClockStepChangesNoDuration` compares 13 runs with the plant's trace. A step forward also made `history_days`
delete events early, and no longer does.

## Limits

A step forward is taken for elapsed time if no leader runs through it, and the sampled cabinets are replaced or silent.
A step under 1 s, or 2 s across an election, is not logged.

# Outages that only wait

## Problem

Outages stay open for days. Each dead area was planned again every 16 s to 4 minutes, each feeder with a stale meter was
reviewed on a timer, and the answer to a poll caused the next decision and the next poll. In `hurricane` on 40 feeders,
14,199 of the 15,861 decisions in the first 1,023 s followed a status that had changed nothing.

## Decision

- A status that repeats the last one, and that nobody requested, wakes no area. Polls back off with the reviews.
- Timed reviews double from 2 s and end after about 5 minutes.
- An area beside a supply then watches sources (`restore/watchers.go`): its backups, the normal sources of what they
  carry and, if a limit holds it, their neighbours. Any logged change or tag under one schedules a review 16 s later.
  The end of a cold load is the only change that time alone brings, so it has a timer.
- A feeder is reviewed when a cold load ends or its meter returns, and not on a timer.

The decisions of that kind fell to about 600. `idleoutages_test.go` counts them, and shows that a fault beside 40 open
outages costs as many decisions, judgements and log entries as a fault alone.

## What went wrong

A timer forgives a missing wake-up, and a watcher does not: the load stays dead until the next change nearby. The first
version walked the normal feeders of a backup, not the segments that it carried, and ignored the release of a tag. It
restored load minutes late in five constructed cases, and **the fuzzer found none of them**: it had the same failures
before and after on 1,800 seeds. Its scenarios rarely outlast the timed reviews, and the auditor does not require a
transfer. A new input of the planner therefore needs a wake-up, and a test that waits 10 minutes before it changes.

## Open

A stuck switch is still retried every 16 s, and each retry costs about ten decisions and its log entries. The contract
allows 30 s for a single fault, so the interval cannot grow much. A retry that needs no new plan would remove the cost.

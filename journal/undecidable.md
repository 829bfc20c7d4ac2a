# Proving that a segment is undecidable

## Problem

At 238b796, `fuzz` excused a dead segment if the leader gave one of six causes for it: 2,027 of 408,000 seeds. A bug that
produced the right word was invisible, and `audit` excused none of them, so the two disagreed. Promise 6 now frees a segment only if every
restoring sequence breaks promise 1 in another history that the operable switches cannot tell from the real one.

## Options

| option | result |
| --- | --- |
| A rule for each kind | Not built. It would copy the estimator's rules, and share their errors. |
| Replay a whole altered trace for each candidate | Not built. One replay of a blackout takes 20 s, and ties join most of it into one area. |
| Check only the segment's own episodes: its energizations, losses and failed tests | **Chosen**, in c26f0f1. |

A proposal adds one fault, and at most some moves or a test by silent switches. One verifier checks that each real episode is
still possible, and derives which indicators must then be wrong. The function that judges real closes judges the proposed
close. The ordinary path search then looks for a sequence with no counterexample, including a test from further back through closed
switches. All this runs in a second replay, and only for late or stranded outages.

`fuzz` confirmed conflicts by simulating a second scenario and comparing every datagram that reached a replica. That needs the
altered run to draw the same radio delays, and it covered one kind. 0800320 replaces it: both histories are played on the plant alone,
the readings of operable switches are compared, and the steps must then fail the audit.

## What went wrong

- The first sweep, of stressed seeds with permanent controller failures, refuted 17 counterexamples. One was an error of the model: two
  trips 2 µs apart are one passage to a switch. The rest that I examined came from the replay, which did not yet name a close's supply side.
- I first let only switches with no uplink sense something else. The promise says operable, so stuck and local ones may too. Letting
  those also test unreported would have excused every segment beside a stuck tie, so that still needs a lost uplink and a planned close.
- I first kept every failure, mode and tag of the real run. But no switch senses them, and each can keep a fault from being located. The
  auditor then demanded tests of faults that the indicators pointed at.
- I had left out lost tags. Three stressed seeds needed them. Events that no sensor orders came later still (398003d).
- The plant refuted four more errors: a switch with no controller was made operable, an added fault stayed live until a later close,
  a close was exempt after a move by hand, and a fault's current took another path through a loop. The auditor now derives no history across the trip of a loop.
- ae37619 let another history lack a line test that the network file denies. A review noted that the switch reports its test, so that load
  is now only labelled `untested_suspect`.
- 3610145 counted an indicator as wrong for every fault whose current flowed during its error. The estimator then learned to keep two trips
  apart, so aa1e60b took that back. Only a fault fed from two sides keeps it, since the indicator missed that very fault.
- A repair on one segment of a zone with no controller left the rest undecidable, in 63 of 20,000 seeds with the other causes of that kind.
  The simulated crew now reports all that it patrolled (fc43757), and 6 of 12,000 remain.

## Readings, and what stays a violation

- What a switch sensed binds another history if the switch is operable now, or has been for 5 s with a majority since. A review asked for 1 s.
  A failover can lose a report that young, and the promise itself binds only switches that are operable.
- A zone that wrong indicators point at stays blocked, as it was, so `restore_s` is comparable with the baselines.
- A silent tie "possibly closed after an unproved election" is no kind. An ordinary close changes a voltage that others sense, and a dead
  close onto a shown fault is itself a violation.
- Promise 1 allows an untested close onto a member of a failed test, so promise 6 demands it. The product refuses, since
  safety wins. That stays a violation, labelled `untested_suspect`. So does a fault that indicators suggest but that did not trip its own recloser; it has no label.
- A restarted bare majority that hears no controller cannot rule out an old disk. If it answers, its version may be below an earlier one, and
  if it refuses, it exceeds 5%. Both break promise 7, so such replicas count for refusals and time limits only once they have a witness.

# Positions, origins and failed sets without the old estimator

**Problem.** The count rule replaces the verdicts, but the old estimator also answered who began an outage, where a silent switch stands, what a failed test reached, which segments are dead,
and which passages a fuse cleared. All of that stood on the matching of every loss in a section, on a search through a graph of clocks, and on findings. Position inference took 49% of the CPU in a grid loss, and
a 30-feeder `grid-loss` never finished. Failed sets took 39% of a 60-feeder hurricane, and the anchor checks another 17%.

## Options

| Option | Outcome |
| --- | --- |
| Move the loss matching and the clock graph into a package | Not built. It keeps the cost: one question about one switch matches the whole section. |
| An interval in log time for each event | Rejected on paper. Log time stops with no leader, so two intervals prove no order unless the first one's anchor precedes the second one's. |
| A moment is a list of clock readings, compared through one anchor of each | Chosen. It has no graph, no search and no cache. |

The first version failed 2 regression cases for inference, none for origins, 3 for failed sets and positions, and 1 for supply, in one seed and the original one of each of about 600 cases. So most of the old rules were not needed by any case.
The six packages have about 3,900 lines, which is no fewer than the code that they replace. The gain is the cost, and that each can be tested alone. The 30-feeder `grid-loss`, seed 1, now passes its audit in 35 s on two shared cores. That figure includes the count rule and the back-off of reviews.

## What had to come back

- **The proof by fault current.** Without it, the load behind a silent recloser that had tripped still counted on its feeder, and two cases were stranded by a rating.
- **A bound from the status's age.** An idle switch echoes an old message, so no anchor put its heartbeat after a command's expiry. The old code hid that by taking the source as live.
- **One step between neighbours' clocks.** One case needs the order of a grant's open and a test that are 9 ms apart. `Relate` carries a moment across a segment by a loss that both switches sensed. With twice the drift allowance for each step it still failed.
- **That a fuse did not blow.** Taking every trunk fuse as unknown after any outage stranded one case. The first narrower rule was refuted by the old oracle twice: two trips within `sense_ms` with a missed flag, and a tripped switch with no flag.

## What was deleted, and why

- A source was taken as live. A lost source then opened a silent breaker in the log. With one breaker, a trip cannot be told from a loss of the source, so one test got a second breaker.
- Silent switches nearby were taken as unmoved, and a loss had "only one possible cut". Seed 995010977 showed a closed recloser counted as open after an unmarked open behind it.
- A loop that no command can have made proved a close undone. No case needed it.

## Errors found on ordinary equipment

| Error | Now |
| --- | --- |
| A `start` close completes with both sides dead, so a dead target proved it open. A first fix trusted a supply side that was dead at the end of the record, but the close may have begun before that. | The supply must have been dead since before the release, or live throughout. |
| A silent recloser fails its shots, and a switch with no line test then closes onto that fault. | An assumed failed test. The first version took the dead upstream side for the target. Assuming one for every recloser with an empty battery would have restricted every long outage. |
| Laterals and unmeasured segments never passed a test, so they were suspects again at their next outage. In one storm that left 1.9 MW dead. | They share the proof of the segment whose voltage they have. |
| A doubtful segment with no sensor became dead, therefore pending, therefore live, in every step. | A doubt prolongs an outage, and starts none. |
| A late open mark left the far side as certainly tested. | Only an order dates an open. |

## Waiting

Four timers polled a waiting outage: a silent switch in doubt each second, a derived supply each second, compaction every 20 s, and the area's review. A status that a load measurement asks for also planned the area again each minute.
Each now ends. In 10 minutes of waiting, the test's six outages did 7,982 to 87,170 units of work before, and do none now. An area beside a live segment is still reviewed every 16 s, since capacity elsewhere can change.

## Not solved

- If no breaker of a lost source reports, the outage cannot be told from a person's open, and stays unexplained.
- A new cabinet whose first event is the loss of its source shows no loss, with the same result.
- A crew that closes a switch marked open, and does not mark that, has its next trip held.

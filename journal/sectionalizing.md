# Sectionalizing at the trip

## Problem

About 2% of the samples of `peak` lay behind a [hidden fault](hidden-faults.md). They waited for a failed line test, a round of opens and one or two more closes: 1.6 to 2.3 s.
Cutting by command before the first close had cost 0.25 s on every pickup and gained 0.1 s. I had dismissed cutting under the grant by an estimate that assumed every
switch would open. That was the wrong comparison. An open that starts at the loss of voltage ends before the isolation does, so it costs no time, and a third of the switches is enough.

## Measurements

Simulated storms, pooled. Commit 064c13a has the first prototype, in which the grant itself says so. `leader-kill`, seeds 9001 to 9032:

| feeders of at least, section size | p50 | p99 | over 1.5 s | operations | transfer samples |
| --- | --- | --- | --- | --- | --- |
| none | 0.682 | 1.97 | 3.41% | 1,896 | 278 |
| 12, 4 | 0.689 | 1.67 | 1.76% | 2,667 | 401 |
| 8, 4 | 0.689 | 1.71 | 1.79% | 2,720 | 412 |
| 8, 3 | 0.702 | 1.69 | 1.71% | 3,069 | 449 |
| 6, 2 | 0.728 | 1.72 | 1.72% | 3,906 | 520 |
| 6, 2, preferring normally closed switches to ties | 0.743 | 1.84 | 2.20% | 3,922 | 470 |
| every switch | 0.818 | 2.49 | 6.93% | 6,888 | 614 |
| 8, 3, with 20 times the collector bandwidth | 0.670 | 1.56 | 1.22% | 3,069 | 443 |
| every switch, with that bandwidth | 0.697 | 1.55 | 1.08% | 6,906 | 604 |

Customer minutes and the load left dead were within 2% of the first row in all of them. Cutting everywhere loses to its own traffic, as I had guessed.

That prototype also opened at every transfer and every open by hand, and on a calm day. Commit c2e33cc has the form that I kept:

- A lease in each `Downlink`, not a new grant, since a new grant discards the peers' evidence. It also lapses without a majority or a radio.
- A sag as the trigger. The plant had counted one only at switches that stayed live, although the whole feeder sees the fault. This took the transfer samples from 449 to 349.
- The leader does not command or await the opens. It only refrains from chaining a close through a cut point that has not yet reported.

`peak`, seeds 10001 to 10096, which resolve about 0.03 s at p99:

| variant | p50 | p99 | over 1.5 s | runs within 1.5 s | operations |
| --- | --- | --- | --- | --- | --- |
| none | 0.679 | 1.89 | 3.33% | 2 | 1,907 |
| 8, 4 | 0.675 | 1.66 | 1.66% | 17 | 2,595 |
| **8, 3** (the product starts at 6) | 0.683 | 1.62 | 1.45% | 34 | 2,875 |
| 5, and sections of 2 that grow with the feeder | 0.682 | 1.60 | 1.33% | 33 | 3,001 |
| 8, 3, chaining through unreported cut points, and starting transfers while reports are awaited (`I2=0 I3=0`) | 0.683 | 1.67 | 1.59% | 24 | 2,876 |
| 8, 3, without the changes for a collector's return (`I4=0`) | 0.683 | 1.66 | 1.55% | 18 | 2,872 |

Those last changes are a tripped switch that retries without backoff, immediate polls for an outage that began out of contact, and a poll in the acknowledgement. Alone, such changes had
[gained nothing](radio-pacing.md#reports-that-a-pickup-need-not-wait-for) while hidden faults set the tail.
A review then filled a collector with the retries of 100 tripped breakers whose downlink was down, which broke promise 7 in 20 of 20 runs, so I removed that one.
It also found that treating every silent cut point as possibly open stranded load on a calm day. Only one that may have held a lease now counts.

On `slow-mesh` (32 storms), p99 went from 4.50 to 3.78, since the cuts need no round trip. A cascade margin of 125% of a round trip lost (1.69 against 1.64).
Leaving out the cut point's report of the loss changed nothing measurable; it is kept because it saves a datagram.

## The burst

In `burst` the uplink stayed full for 2.5 s, and over half of it was copies and retries of opens. A signal from the leader arrives too late, through the same queue.
But every fault sags the voltage of its whole source, so a controller can count the faults near it with no message at all. `burst`, seeds 9001 to 9032, each row including those above:

| change | p99 | over 2 s | runs within 2.5 s |
| --- | --- | --- | --- |
| none | 2.54 | 2.22% | 16 |
| sections of 4 | 2.26 | 1.49% | 22 |
| two copies of a sectionalizing open, one of a completed close (the product sends two of each) | 2.21 | 1.44% | 26 |
| **one copy and a later retry after three sags** | 2.11 | 1.21% | 29 |
| **the same while the leader announces a long round trip** | 2.09 | 1.18% | 31 |
| sections of 4 alone, with 20 times the bandwidth | 1.82 | 0.65% | 32 |

A threshold of two sags was slightly worse on `peak` (1.74% over 1.5 s against 1.57%).

## Closed ties

Many second rounds opened a tie: after earlier restorations a section spanned two feeders, and the cut points came from the normal state alone.
Commit 53a9ade has these variants behind environment variables. `peak`, seeds 12001 to 12192, which resolve about 0.03 points of the share over 1.5 s:

| each by itself on its base | base | p50 | p99 | over 1.5 s | runs within 1.5 s | operations |
| --- | --- | --- | --- | --- | --- | --- |
| 1. sections of 3 | | 0.682 | 1.578 | 1.30% | 69 | 2,937 |
| **2. every closed tie is a cut point** | 1 | 0.682 | 1.540 | 1.14% | 95 | 3,111 |
| **3. short feeders are cut too** | 1 | 0.681 | 1.572 | 1.27% | 67 | 2,964 |
| 4. cuts by command after 2.5 s, not 6 | 1 | 0.682 | 1.580 | 1.31% | 68 | 2,938 |
| 5. those cuts into pairs | 1 | 0.682 | 1.579 | 1.32% | 68 | 2,948 |
| 6. a cascade's margin at 65% of a round trip | 1 | 0.677 | 1.571 | 1.30% | 64 | 2,939 |
| 7. at 105% | 1 | 0.685 | 1.587 | 1.35% | 62 | 2,938 |
| 8. a stagger of 3 ms | 1 | 0.680 | 1.579 | 1.28% | 76 | 2,936 |
| 9. sections of 2 | 2 | 0.697 | 1.513 | 1.04% | 104 | 3,741 |
| **10. sections of 4** | 2 | 0.673 | 1.542 | 1.14% | 84 | 2,807 |
| 11. breakers polled at a collector's return | 2 | 0.682 | 1.546 | 1.14% | 89 | 3,111 |
| 12. reclosers too | 2 | 0.682 | 1.544 | 1.15% | 88 | 3,109 |
| 13. the supply path polled when an old outage is found | 2 | 0.681 | 1.532 | 1.12% | 90 | 3,110 |
| 14. only its protective switches | 2 | 0.682 | 1.532 | 1.11% | 95 | 3,111 |
| 15. a poll in an acknowledgement defers the next poll | 2 | 0.681 | 1.542 | 1.15% | 88 | 3,109 |
| 16. polls repeated after 1.2 round trips, not 0.75 | 2 | 0.682 | 1.549 | 1.16% | 86 | 3,110 |

Sections of 2 cost a third more operations than sections of 4, for 0.03 s. Row 3 is kept since it removes a rule. On `burst`, row 2 took p99 from 1.97 to 1.94.
Other seeds were less kind: on 14001 to 14128 the result has a p99 of 1.571, with 1.25% over 1.5 s and 51 runs within it. Reading those logs found two faults, together worth 0.02 points.
A silent switch that had been inferred open was no longer polled, so its return waited for a heartbeat. And a close timed from a status that missed a second loss of supply delayed the next close by 1.2 s.

A lease of 30 s, which outlasts a collector's outage, gave 1.18% against 1.23%. I left it out: each cut point whose own radio had failed would open too, and stay open.

Not built: starting a pickup as soon as its transfer has opened, which would save 0.4 s. If the transfer's close then failed, the customers that it had interrupted could not return to their own feeder.

A review found that a new leader took every cut point as leased, storm or not. A failover, a silent cut point and a hidden fault then stranded load in 6 of 6 runs. The end of a storm is now in the log.

## What is left above 1.5 s

`peak` with 8 and 3 and no ties, as shares of all samples. A p99 of 1.5 s allows 1% in all, and the worst of three runs needs about 0.6%.

| cause | share | why |
| --- | --- | --- |
| several unblocked spells, or a transfer first | 0.36% | Each spell adds its own reaction time. |
| a collector's return | 0.32% | The lease has lapsed, and a substation's reports and polls share one queue for about 0.6 s. |
| the section that holds the hidden fault | 0.33% | A failed test, opens and a close take 1.5 to 1.6 s. |
| a second trip, or a cascade that a late command broke | 0.28% | One more round of closes. |
| a controller that has just gone silent | 0.16% | Its command must expire. |

Even with 20 times the bandwidth and every switch cut, 1.08% remained.

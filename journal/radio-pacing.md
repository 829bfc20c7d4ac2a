# Radio pacing: retries, copies, heartbeats, and the tail

## Method

`fenmark bench WORKLOAD --mode simulate --seed 101 --runs 10`, with the samples of the ten runs pooled
(about 28,000; 16,000 for `min-passage`). Simulation charges nothing for CPU or disk, so these figures
compare designs and are not headline times. Each row changes one thing from the base, 4d5f2f0. Commits
bbe0525 and 0a71ec4 add the environment variables that the tables name.

| column | meaning |
| --- | --- |
| `restore_s` | p50 / p90 / p99 in seconds |
| no hidden | the same without the samples whose cause is a hidden fault |
| worst | the highest p99 of one run |
| outage | mean / p99 from the loss of supply to the close that ended it, blocked time included |
| unknown | the mean share of `unknown` states of operable switches |
| V | violations in the ten runs; `stranded_kw` is 0 unless stated |

Any change reshuffles the radio's draws, and the slowest 1% comes from a few dozen feeders. Treat a difference in p99
below about 0.2 s as noise, and below about 1 s on `slow-mesh`.

## Retries against copies

The problem: a restoration needs a chain of datagrams, so at 5% loss a single lost one often sets the time.

| workload | schedule | `restore_s` | no hidden | worst | outage | unknown | uplink MB a run | V |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | retry every 1 s | 0.768 / 1.73 / 3.79 | 0.759 / 1.41 / 2.91 | 4.58 | 1.69 / 25.1 | 0.036% | 84.3 | 1 |
| | retry every 250 ms | 0.771 / 1.14 / 2.76 | 0.764 / 1.01 / 1.73 | 3.49 | 1.56 / 24.7 | 0.031% | 84.6 | 0 |
| | **3 copies, 25 ms apart** | 0.704 / 0.90 / 2.14 | 0.701 / 0.81 / 1.40 | 2.69 | 1.45 / 24.5 | 0.026% | 85.3 | 0 |
| `burst` | retry every 1 s | 0.779 / 1.75 / 4.24 | 0.768 / 1.49 / 3.05 | 5.08 | 1.91 / 27.4 | 0.164% | 85.3 | 0 |
| | retry every 250 ms | 0.777 / 1.28 / 3.09 | 0.767 / 1.06 / 2.07 | 3.54 | 1.78 / 26.7 | 0.174% | 85.6 | 0 |
| | **3 copies, 25 ms apart** | 0.712 / 1.13 / 2.62 | 0.707 / 0.87 / 1.67 | 3.28 | 1.67 / 26.4 | 0.169% | 86.3 | 0 |
| | also 3 copies of evidence | 0.712 / 1.12 / 2.76 | 0.708 / 0.88 / 1.78 | 3.41 | 1.67 / 26.0 | 0.162% | 86.6 | 0 |

The retry rows set `COMMAND_COPIES=1`, `COMMAND_RETRY_MS`, and `--pacing 'UrgentCopies=1;PeerCopies=1;Retry=T;RetryBackoff=1.001;PeerRetry=T'`.
They also raise `SILENCE_MS` to 3000 and 800, so that one loss is not silence; see [the silence timeout](silence-timeout.md) for that part.
The violation is a repeated line test beside a silent controller.

Copies win everywhere, for about 1% more bytes, since heartbeats are nearly all of the traffic. I expected them to lose in `burst`.
They do queue more there: 848 uplink datagrams a run waited over 100 ms, against 169 and 16 with retries, and 1,596 with copies of
evidence. No collector overflowed. The earlier table in [field-link](field-link.md) found little effect because it removed one kind of copy at a time.

## Heartbeat interval

| workload | `HEARTBEAT_MS` | `restore_s` | no hidden | unknown | MB a run, up / down | V |
| --- | --- | --- | --- | --- | --- | --- |
| `peak` | 1000 | 0.705 / 0.88 / 2.12 | 0.703 / 0.83 / 1.42 | 0.033% | 164.9 / 130.6 | 0 |
| | **2000** | 0.704 / 0.90 / 2.14 | 0.701 / 0.81 / 1.40 | 0.026% | 85.3 / 67.9 | 0 |
| | 3000 | 0.707 / 0.95 / 2.24 | 0.704 / 0.83 / 1.52 | 0.054% | 58.3 / 46.6 | 0 |
| | 4000 | 0.706 / 0.94 / 2.35 | 0.703 / 0.83 / 1.51 | 0.099% | 44.9 / 36.1 | 0 |
| `burst` | **2000** | 0.712 / 1.13 / 2.62 | 0.707 / 0.87 / 1.67 | 0.169% | 86.3 / 68.0 | 0 |
| | 3000 | 0.711 / 1.15 / 2.62 | 0.707 / 0.88 / 1.86 | 0.221% | 59.3 / 46.7 | 0 |

2 s stays. 1 s doubles the load and gains nothing. 3 s saves a third of the bytes and doubles the unknown share, which suits a narrow
collector. 4 s leaves no margin to the target of 0.1%.

## What the tail is

| workload | `restore_s` | no hidden | hidden-fault share of all samples | of the slowest 1% |
| --- | --- | --- | --- | --- |
| `peak` | 0.704 / 0.90 / 2.14 | 0.701 / 0.81 / 1.40 | 6% | 89% |
| `burst` | 0.712 / 1.13 / 2.62 | 0.707 / 0.87 / 1.67 | 8% | 85% |
| `min-passage` | 0.705 / 1.50 / 2.23 | 0.696 / 0.79 / 1.22 | 21% | 98% |
| `slow-mesh` | 1.888 / 4.11 / 9.16 | 1.753 / 3.34 / 5.73 | 13% | 97% |

The tail is the search for a second fault that began on a dead feeder. Each round is a failed test, opens, their read-back, and closes:
about 0.8 s on the reference radio, and about 2 s on the slow mesh. Collector queues and failover are minor.

## The slow mesh

| change, by itself | `restore_s` | no hidden | worst | outage | failed tests | V |
| --- | --- | --- | --- | --- | --- | --- |
| base | 1.888 / 4.11 / 9.16 | 1.753 / 3.34 / 5.73 | 11.45 | 3.25 / 29.9 | 958 | 0 |
| **keep the waiting cuts** (`KEEP_DIVIDING=1`) | 1.846 / 4.11 / 8.24 | 1.737 / 3.39 / 5.66 | 10.10 | 3.19 / 29.9 | 723 | 0 |
| that, with 32 sections and not 8 (`TEST_SECTIONS`) | 1.892 / 4.13 / 7.98 | 1.799 / 3.28 / 5.51 | 9.11 | 3.23 / 30.4 | 621 | 1 |
| **3 copies of evidence** (`EvidenceCopies=3`) | 1.603 / 4.02 / 9.38 | 1.519 / 3.07 / 5.55 | 10.77 | 3.11 / 29.6 | 990 | 1 |
| **3 copies of an urgent poll** (`POLL_COPIES=3`) | 1.797 / 3.83 / 9.07 | 1.692 / 3.04 / 5.18 | 10.71 | 3.14 / 29.7 | 958 | 1 |
| poll a section while its close runs (`PREFETCH=2`) | 1.796 / 4.12 / 8.58 | 1.696 / 3.30 / 5.85 | 9.34 | 3.17 / 29.1 | 917 | 0 |
| [conditional close](close-release.md) | 1.838 / 3.78 / 8.04 | 1.705 / 3.26 / 4.91 | 10.22 | 3.13 / 29.7 | 981 | 4 |

The unknown share is about 1% in every row. 32 sections lost on `burst` (p99 2.94 against 2.70 with 8, and 7% more operations) and gained nothing on `peak` (2.26).
Polling ahead gained no more than the noise, and adds traffic to every close.

The slow radio widens every race, so reading its slowest samples and its violations found four faults in the leader.

| fault | effect | fix |
| --- | --- | --- |
| Once the first cut of a failed test was released, the test counted as divided, and the cuts that awaited a stamp were withdrawn. | One or two cuts a round, and not seven. | 9f2de24 |
| A silent recloser that had tripped counted as closed during a test. | A repeated line test; the violations with copies above. | a4d834b, superseded by d9b5e50 |
| A cascaded close still in travel was supplied from its load side. It tested backwards, and the wrong side was blamed. | A repeated line test; the violation with 32 sections. | c84764f |
| Each stale stamp (1.2 s) restarted the timeout of a blocked step (1.5 s). | A transfer whose pickup feeder had died stopped planning for 8 feeders for 70 s. On that seed alone, the fix takes p99 from 70.7 s to 10.1 s. | 7ab9153 |

Later commits, whose base already sends copies 10 ms apart and cuts 12 sections:

| workload | commit | `restore_s` | no hidden | worst | outage | V |
| --- | --- | --- | --- | --- | --- | --- |
| `slow-mesh` | bf933ca | 1.895 / 4.05 / 8.80 | 1.780 / 3.36 / 5.46 | 70.72 | 3.39 / 33.6 | 1 |
| | 7ab9153: the four fixes | 1.855 / 3.90 / 8.09 | 1.745 / 3.26 / 5.22 | 9.87 | 3.14 / 30.6 | 0 |
| | **a6a5325: and both kinds of copies, on slow links only** | 1.634 / 3.74 / 7.37 | 1.534 / 3.00 / 5.01 | 10.28 | 2.95 / 29.0 | 0 |
| `burst` | eb92ae7 | 0.691 / 1.09 / 2.57 | 0.686 / 0.84 / 1.70 | 3.34 | 1.65 / 26.5 | 0 |
| | 7ab9153 | 0.691 / 1.05 / 2.60 | 0.688 / 0.85 / 1.71 | 3.23 | 1.66 / 26.2 | 0 |
| | a6a5325 | 0.691 / 1.05 / 2.56 | 0.688 / 0.84 / 1.65 | 3.23 | 1.66 / 26.1 | 0 |
| `min-passage` | a6a5325 | 0.687 / 1.45 / 2.17 | 0.679 / 0.77 / 1.20 | 2.28 | 1.79 / 31.5 | 0 |

`fenmark fuzz --seeds 3000` finds nothing at eb92ae7, 7ab9153 or a6a5325.

## Choice

Copies, a 2 s heartbeat, the fixes, and extra copies only where the round trip is long, since they gain nothing on the reference radio and lengthen its queues.
The gain from copies rests on each datagram drawing its own delay. A real mesh whose delays are correlated would gain less.

At that point `min-passage` met its p99 of 2.5 s in every run. `burst` missed 2.5 s, and `slow-mesh` missed 5 s. One failed test, one round of cuts and one pickup
from the far side already take about 5 s on the slow mesh, so pacing cannot close that gap. It needs fewer uplink round trips for each round, which
means testing sections under local control. That was not built. Nor was a burst on the slow mesh measured.

## The waits between rounds

I then read the leader's log for the slowest samples of `peak`, `burst` and `slow-mesh`. No single wait dominated. Each row is one change by itself,
through the variables of 8792b78, on seeds 101 to 120. A cell gives p50 / p99 / the mean of the slowest 3%, which is steadier than p99; it clips samples at 4 s, or 12 s on `slow-mesh`.
A difference of about 0.1 s on `burst`, or 0.3 s on `slow-mesh`, is noise.

| wait | change | `burst` | `slow-mesh` |
| --- | --- | --- | --- |
| | base | 0.703 / 2.84 / 2.69 | 1.755 / 7.52 / 7.30 |
| A report had arrived, but its echo was too late to assign it to this outage. The best stamp yielded to any other after 10 s. | Keep it longer (`ECHO_AGE_S=120`); the product uses two windows of 30 s. | 0.705 / 2.68 / 2.59 | 1.565 / 6.64 / 6.51 |
| All missing reports were polled for alike. | At once for one that cannot be dated, urgently for one that blocks, late for the rest (`POLL_UNDATED`, `POLL_PENDING`). | 0.703 / 2.66 / 2.56 | 1.717 / 7.18 / 6.93 |
| A tie's stamp had aged by the time of its close. | Poll it in advance (`PREFETCH=1`). | 0.706 / 2.68 / 2.57 | 1.730 / 7.04 / 6.92 |
| So had the stamps of the cuts. | Accept 1.55 s, and extrapolate for a dead open (`LONG_STAMP`, `OPEN_STAMP`). | 0.704 / 2.73 / 2.61 | 1.683 / 7.00 / 6.88 |
| A recloser without passage reported once, and its pickup waited for that. | Copies on a slow link (`LOSS_COPIES`). | | 1.478 / 7.47 / 7.29 |
| Commands queued behind acknowledgements and retries. | One acknowledgement for an event's copies, later retries, no reply to an open (`ACK_ONCE`, `RETRY_PERCENT=200`, `NO_OPEN_REPLY`). | 0.702 / 2.63 / 2.53 | |
| Reports of returned voltage coincided with the next round. | They ride a heartbeat (`QUIET_RETURN`); the product waits at most 1.8 s. | 0.703 / 2.63 / 2.55 | |
| A close was chained behind one that had failed, and a cascade was cut again while it closed. | Neither (`WAIT_RESULT`, `CUT_ONCE`). | 0.703 / 2.56 / 2.53 | 1.772 / 7.79 / 7.47 |
| A transfer stopped all planning for its area. | Plan the rest (`NO_TRANSFER_WAIT`). | 0.702 / 2.77 / 2.62 | |
| | all, with [cuts of long-dead pickups](hidden-faults.md#cutting-before-the-first-close) | 0.700 / 2.47 / 2.37 | 1.387 / 5.78 / 5.70 |

Every `burst` row beats the base by a similar amount, so the base was probably an unlucky draw, and only the sum is well established there. No row had a violation.
Five had load dead at the end of a run. In the four on `slow-mesh`, it had waited under 3 s; the one on `burst` was not traced.

The next table's figures come from earlier bases, so compare only within a row.

| tried and dropped | result |
| --- | --- |
| Later retries, and no reply to an open | With a slow mechanism, one lost retry would make a working controller silent. The single acknowledgement was kept. |
| `Retry=300ms`, with later polls | `burst` p99 2.38 against 2.49, but p90 1.12 against 1.03 (10 storms). |
| Two copies, or one while the round trip is above its usual value | 2.50 against 2.49 (10 storms), and 2.43 against 2.36. |
| Polls at 60% of a collector | 2.53 against 2.49 (10 storms). |
| A cascade's margin at 55 or 65% of a round trip | No gain on `burst`. On `slow-mesh` one late command broke the chain, which cost a round. |
| Urgent advance polls | 2.48 against 2.36 without any (10 storms): they bypass the poll budget when the queue is longest. |
| Extrapolating for any switch that had been heard | An open went to a controller that had not reported the outage, and a close waited 2.7 s for its expiry. |
| Extrapolating the stamp of a close | Not built. A close stays tied to a timestamp that a status carried. |

The changes as committed, on seeds 201 to 220, which played no part in choosing them. The base is 8115b09. The changed code is 8d646f1 with the [bound on joined outages](runtime-overload.md#joined-outages), so it also holds a few unrelated fixes.

| workload | base: p50 / p99 / worst run | changed | runs within the p99 target | operations |
| --- | --- | --- | --- | --- |
| `peak` | 0.696 / 2.13 / 2.47 | 0.695 / 2.04 / 2.70 | 0, then 0 of 20 | +1.2% |
| `leader-kill` | 0.699 / 2.13 / 2.45 | 0.700 / 2.05 / 2.73 | 10, then 10 | +1.2% |
| `burst` | 0.701 / 2.66 / 3.46 | 0.699 / 2.36 / 3.34 | 9, then 13 | +0.4% |
| `slow-mesh` | 1.767 / 7.16 / 8.26 | 1.384 / 5.47 / 7.47 | 0, then 5 | +0.2% |

No run had a violation, and none of the changed runs stranded load. The gain on `peak` and `leader-kill` is within the noise, and the worst of three runs will usually still miss all four targets.
One `peak` run on real processes (seed 472578636) gave 0.70 / 1.68, with no violation and nothing stranded.
With 20 times the collector bandwidth, `burst` fell from 2.53 to 2.14 (10 storms), so its queues remain the largest cost after the rounds themselves.

## Reports that a pickup need not wait for

A pickup waited for every report of its region, and with 5% loss one of ten is often missing. Commit 4925062 has these variants behind environment variables.
Each row is 96 simulated `leader-kill` storms, seeds 3001 to 3096. "Blocked" is the mean of the samples that had been blocked for over 1 s.

| change (`EXP`) | p50 | p90 | p99 | slowest 3% | blocked |
| --- | --- | --- | --- | --- | --- |
| none | 0.697 | 0.952 | 2.01 | 1.956 | 1.021 |
| **An awaited recloser cannot have tripped if no current entered its zone (`rec`)** | 0.687 | 0.928 | 1.96 | 1.935 | 1.016 |
| **Current that entered and left a zone passed the awaited sectionalizers between (`path`)** | 0.692 | 0.935 | 1.99 | 1.958 | 1.022 |
| **Both** | 0.681 | 0.909 | 1.95 | 1.915 | 1.011 |
| A pickup does not wait for a transfer (`notw`) | 0.697 | 0.945 | 1.96 | 1.926 | |
| The same, unless it uses the source being relieved (`safetw`) | 0.697 | 0.950 | 1.97 | 1.941 | 1.015 |
| That, and four changes for a collector's return (`r500,colopen,ackpoll,repoll`) | 0.697 | 0.945 | 1.97 | 1.936 | 0.976 |

`notw` could leave transferred customers with no room to return to, and its safe form gains nothing beyond noise. I expected more from a collector's return, after which the first command takes 0.7 to 1.3 s.
Each of these ran by itself on `notw`, on 64 storms, where "blocked" was 0.982:

| change | blocked |
| --- | --- |
| Controllers with evidence retry every 0.5 s without end (`r500`) | 0.957 |
| A dead open needs contact only with the collector (`colopen`) | 0.979 |
| A later second poll while the budget is short (`repoll`) | 0.983 |
| The acknowledgement polls an open switch (`ackpoll`) | 0.985 |
| All breakers and reclosers are polled at once (`prot`) | 0.991 |

None was kept: `r500` loads the collectors while there is no majority, for 0.025 s on a twentieth of the samples.
I also expected `burst` to gain from delaying the reports without passage, with two copies from a lateral that hears of passage from a peer. On 64 storms, from a p99 of 2.32:
the copies alone gave 2.39, a delay of 0.1 to 0.3 s 2.38, one of 0.3 to 0.6 s 2.41, and that with two copies from ties 2.44.

The chosen pair, at c0e16cd against df18c4a, on seeds 4001 to 4064, which played no part in the choice. No run had a violation.

| workload | before: p50 / p90 / p99 | after | runs within the p99 target, of 64 |
| --- | --- | --- | --- |
| `peak` | 0.694 / 0.931 / 1.96 | 0.679 / 0.892 / 1.94 | 1, then 0 |
| `leader-kill` | 0.698 / 0.948 / 1.99 | 0.682 / 0.897 / 1.97 | 34, then 41 |
| `burst` | 0.701 / 1.073 / 2.48 | 0.684 / 1.020 / 2.41 | 42, then 44 |
| `slow-mesh` | 1.378 / 2.673 / 5.52 | 1.330 / 2.505 / 5.29 | 18, then 26 |

The gains at p50 and p90 are clear. Those at p99 are within the noise, except on `slow-mesh`. After the review's fix, `leader-kill` gave 0.681 / 0.909 / 1.94.

## More copies on a slow link

I had never tried more than three. On the slow mesh a copy costs 3 ms of air time against a delay of 400 ms, and the earliest of six arrives in about 170 ms, against 235 ms for three.
Commit aad26b5 has the variables. `slow-mesh`, simulated, from seed 5001; the upper rows pool 32 storms and the lower 64.

| change | p50 | p99 | slowest 3% |
| --- | --- | --- | --- |
| none | 1.349 | 5.29 | 5.17 |
| 6 copies of a command, alone | 1.265 | 4.92 | 4.81 |
| 6 of a result, alone | 1.279 | 5.21 | 5.13 |
| both, and 6 of evidence | 1.239 | 4.84 | 4.70 |
| that, and a cascade's margin at 65% of a round trip | 1.242 | 4.76 | 4.67 |
| that, with 10, 10 and 8 copies | 1.245 | 4.73 | 4.71 |
| **base for the rows below: 6 copies and 65%** | 1.240 | 4.72 | 4.65 |
| **silence after 2.5 round trips** (the product uses 3) | 1.239 | 4.64 | 4.53 |
| **6 copies of an urgent poll** | 1.237 | 4.66 | 4.55 |
| spare reports polled after 1.5 round trips | 1.228 | 4.69 | 4.61 |
| 2 or 5 copies of a report with no passage | 1.219, 1.302 | 4.77, 4.73 | 4.67, 4.70 |

Together, on seeds 6001 to 6064, they took p99 from 5.31 to 4.55, and the storms within 5 s from 27 to 54.

My first rule derived the number from the recent round trip, which a queue also lengthens. A review found the longest restoration at 64 kbit/s up from 19.6 to 23.0 s, and `burst` went from 2.36 to 2.43.
The number now follows the collector's rate and a round trip that moves 32 times more slowly. `burst` then gave 2.34 on the same 64 storms.

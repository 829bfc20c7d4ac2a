# The leader in a blackout

## Problem

With 120,000 controllers and 24,000 faults in 20 s, `restore_s` p99 should be at most 10 s, and within 25% of `simulate`,
whose leader has unlimited CPU. The first release managed 320 faults a second and a p99 of 90 s. **The target is missed: p99 is 20 to 24 s.**

## Result

Real processes, packed, on virtual machines of 8 cores: three for the replicas, and 15 for the field and its gateways, with the controllers' state on tmpfs.
The leader is killed at the peak. The code is 5baafb2 with a79711d; the 2 s storm ran just before 5baafb2, with its change, and `simulate` at 676df07.

```sh
fenmark generate network --feeders 15000 --switches 120000 --seed 1 -o network.json
fenmark generate storm --network network.json --faults 24000 --duration 20s --tail 70s --replica-failures 0 --kill-leader-at-peak --seed N -o storm.json
fenmark prepare --network network.json --scenario storm.json --placement hosts.json --gateways 1 --out bundle   # then host and merge
```

| storm | p50 / p99 / max, s | the same in `simulate` | other elections | violations, stranded load |
| --- | --- | --- | --- | --- |
| seed 1 | 4.7 / 23.7 / 32.9 | 0.95 / 5.04 / 22.2 | 0 | none |
| seed 2 | 4.8 / 23.3 / 35.2 | 0.96 / 5.56 / 15.3 | 0 | none |
| seed 3 | 3.2 / 20.3 / 33.2 | 0.94 / 5.19 / 17.6 | 0 | none |
| all faults in 2 s, seed 1, 100 s in all | 10.0 / 24.9 / 30.1 | | 0 | none |

Switching has nearly ended by 40 s, so the leader handles about 600 faults a second, against the storm's peak of 2,900. It uses at most 3.5 cores and 1.7 GiB.
The roofline's estimate of 2,000 a second on one core assumed separate faults. Here they join, half of them cost a failed line test, and a quarter of the commands are cancelled.
`audit` of one such trace took 13 s on four cores. Each `simulate` took 11 to 12 minutes.

## Design

Due areas are decided in rounds (952d31e). Workers only read the draft. Their decisions are applied in order, and one whose area or backup
source an earlier one has changed is made again. The result therefore does not depend on the number of workers, which `TestResultDoesNotDependOnTheWorkers` checks.

Each row below turns one thing off, or changes one constant, in a temporary build of 676df07. It is seed 1, cut at 50 s, with only three field hosts, on three groups of hosts at once.
The rows did not alternate, and not all used the same hosts, so differences under about 4 s mean nothing. A p99 near 40 s is bounded by the end of the run.

| variant | p99, s | p50, s | last term (2 is ideal) | violations | verdict |
| --- | --- | --- | --- | --- | --- |
| as kept | 23.5, 25.8, 24.2 | 5.5, 3.9, 6.2 | 2, 2, 2 | 0, 0, 0 | |
| estimating and planning on one core (952d31e, 9b02a87) | 38.5, 38.8, 39.1 | 11.8, 12.9, 12.0 | 7, 5, 8 | 0, 1, 1 | Workers are needed: over 1,200 MW was still stranded. |
| competing outages planned jointly under a backlog too | 39.6, 39.9, 39.9 | 14.0, 14.3, 13.0 | 9, 10, 11 | 1, 11, 11 | The largest effect: over 3,700 MW stranded. |
| admission estimates again (676df07) | 24.5, 28.2, 27.5 | 6.3, 9.2, 6.9 | 2, 2, 2 | 5, 5, 1 | Within the noise. In 6 s profiles, sharing cut that serial part from 0.54 and 0.86 s to 0.11 and 0.41 s. |
| no pause of 300 ms between decisions of an area (676df07) | 24.6, 27.3, 31.7 | 5.4, 6.8, 7.6 | 2, 2, 2 | 0, 0, 0 | A small gain. |
| a command's acceptance wakes its area (f7f96b0) | 27.2, 22.7, 26.9 | 6.3, 7.1, 9.4 | 2, 3, 2 | 0, 2, 7 | Within the noise. |
| no wait for the commit after a long step (0aa7553) | 29.7, 23.1, 21.1 | 7.5, 6.9, 4.5 | 3, 2, 2 | 13, 3, 0 | No gain was shown. |
| rounds of 384 segments, not 1,024 | 26.3, 30.6, 24.4 | 7.9, 5.8, 4.9 | 2, 2, 2 | 0, 0, 0 | Not kept. |
| rounds of 4,096 | 26.5, 26.0, 29.8 | 3.6, 3.3, 4.7 | 7, 7, 7 | 931, 312, 1,729 | Long turns depose the leader. |
| an outage stays in progress for 60 s, not 15 (at 2faf8e5) | 27.3, 25.2, 23.5 | 3.9, 4.7, 5.4 | 2, 2, 2 | 0, 0, 1 | Not kept. |

I expected that planning the oldest outages first (fa6f01f) would shorten everything. It does not. Under the conditions of the first table, planning
in the order of waking gave p50 3.1, 3.1 and 2.4 s, p99 23.7, 28.6 and 20.7 s, and 3% fewer customer-minutes. But seed 3 then left two segments dead to the end, which broke promise 6.
Whether the order caused that was not examined. The ranking stays, and the question deserves more runs.

## What went wrong

- **The first run on real processes collapsed**, with 7 to 12 terms and two cores in use. Only `decide` was on workers, and 5.5 of 6 s were serial, a third of it deriving supply.
- **Three field hosts are too few.** Their devices stall for seconds: isolation by peers, which needs no leader, had a p99 of 0.7 to 9 s, against 0.56 s on 15 hosts. A shared disk makes it worse.
  The small counts of violations above are mostly of promise 4, and mostly come with such stalls: peers open a switch as its command expires, and the plan is shown as failed.
  Since 5baafb2 a plan waits while that switch moves. Twelve runs with it had no violation of promise 4, six of them on three hosts, but a longer stall can still cause one.
  The 2 s storm could not be played on three hosts at all.
- Two changes to the simulator were needed. A replica's kill is timed by its signal, since freeing its memory takes up to a second (11bd0dd, fbce8fb). The driver checks a complete answer without building a set (5ed1ed1).

## The estimator's budget

`BenchmarkArea` in `internal/supervisor/estimate` fails above the budget. Single runs on a busy machine, at 45c46f0:

| segments | budget | all controllers heard | a tenth silent |
| --- | --- | --- | --- |
| 40 | 50 µs | 35 µs | 46 µs |
| 512 | 1 ms | 0.58 ms | **2.1 ms** (19 ms before that commit) |

At 5baafb2 and a higher load they were 27 to 42 µs, 58 µs, 0.75 to 1.3 ms and 4.2 ms. The clear miss is `listSupplyPaths`, which walks the whole outage for each segment beside a silent switch.

## What limits it next

The event loop is serial for 3.2 to 4.1 of each 6 s, so more cores would give at most a third more. The profile is flat. In the worse of two profiles, releasing commands takes 1.7 s, of which
the limit check is 0.5. Applying and replicating the log takes 0.6, recording statuses and supply 0.6, applying decisions 0.5, and sending 0.3.
The next large step is to divide the draft and its admission by groups of sources that share no tie in use.

[leader-turns](leader-turns.md) has the later measurements, and why that step was not taken.

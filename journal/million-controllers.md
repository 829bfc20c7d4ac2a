# From 12,000 to 1,000,000 controllers

## Problem

Every replica took in every heartbeat on its event loop. The targets were a third of the second baseline's steady CPU at 120,000 controllers, and a storm at 1,000,000
with the restoration times of a small utility. **A million controllers run within 8 GiB, but the CPU target and the time targets are missed.**

All runs are real processes, packed, on virtual machines of 8 cores, with one replica on each and one gateway on each field host. The commands are those of [leader-capacity](leader-capacity.md).

## Cost by size

At 676df07, with heartbeats every 3 s. The first two rows are runs of 33 s with no fault and three gateways. The last is the mean of the storm with seed 1 below, and its greatest resident size.

| controllers | leader, cores | follower, cores | all replicas | gateways | baseline's replicas (888ad76) | leader, for each heartbeat | resident |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12,000 | 0.30 to 0.36 | 0.16 to 0.23 | 0.74, 0.76, 0.71 | 0.37 | 0.98, 0.76, 0.96 | 83 µs | 120 MiB |
| 120,000 | 0.37 to 0.58 | 0.23 to 0.48 | 1.13 (0.96 to 1.29 in 9 runs) | 0.43 | 1.83, 1.52, 1.90 | 12 µs | 750 MiB |
| 1,000,000 | 2.5 | 0.9 | 6.2, with five | not summed | not tried | 7.6 µs | 6.6 GiB |

The busiest replica is taken for the leader in the first two rows. At 120,000, replicas and gateways use 89% of the baseline, and the replicas alone 64%.

The roofline is 1.5 µs for each status. A profile at a million gives 0.9 µs to authenticate a heartbeat, 1.1 µs to record it, and 1.7 µs for contact and answers.
At the smaller sizes most of the cost is waking threads, which is slow on these machines and does not grow with the utility. Go's monitor thread alone took 0.11 of a follower's 0.3 cores.

## Intake: sharded, or gathered at a gateway

A datagram is authenticated once, off the event loop, and relayed as a report. Statuses are recorded and answered by shards of substations, on workers, and only news reaches the planning stages (d70bf5e).
A gateway holds no key, so it can only bundle. One that also summarizes freshness would need the controllers' keys, and was not built.

Each row changes one thing in a temporary build, at 120,000 controllers, on the same three groups of hosts. Figures are cores; the runs of the first row came before, between and after the others.

| variant | replicas | gateways | verdict |
| --- | --- | --- | --- |
| as kept | 1.13 (mean of 9) | 0.43 | |
| shards, but no bundles | 1.20, 1.10, 1.28 | 0.66 | Bundles mostly save the gateway's own time. |
| bundles, but the shards on one core | 1.02, 1.03, 1.17 | 0.44 | Shards save nothing here. At a million, recording and contact take 0.93 cores, which one loop could not spare. |
| a socket read every 1 ms, not 4 (c1e2925) | 1.48, 1.33, 1.49 | 0.56 | The largest gain. |
| no huge pages (e1e8d24) | 1.43, 1.08, 1.28 | 0.45 | Kept. |
| `crypto/hmac` in place of the saved hash states | 1.23 (1.13 to 1.38 in 6) | 0.44 | 9% more, and 270 MiB more in the leader. The project's own stays. |
| no prefetch instructions | 1.20 (1.17 to 1.27 in 6) | 0.43 | 7% more, near the noise. They stay, chiefly for `simulate`. |

Neither design lost, since they solve different problems. Both are kept.

Followers still record every heartbeat, at 1.0 µs each: 0.04 cores at 120,000, and a third of a core at a million. Summaries from the leader would save at most that,
and a new leader would have to poll before its first close. They were not built.

The 90-minute storm in `simulate` took 149 to 202 s in six runs on these machines, against a target of 120 s. Without prefetching it took 214 to 294 s, in five alternating runs.

## A storm at a million

Five replicas, 12 field hosts, 30,000 faults in 10 minutes. The leader is killed at the peak, and a follower restarts on an empty disk at 395 s.
For comparison, `bench leader-kill --mode simulate --runs 12 --seed 1` gave a p99 of 2.32 s at 676df07.

| | target | seed 1, at 676df07 | seed 2, at 5baafb2 with a79711d |
| --- | --- | --- | --- |
| `restore_s` p50 / p99 / max | p99 2.79 | 0.87 / **3.51** / 12.0 | 0.87 / **3.58** / 14.1 |
| first close after the kill | 1 s | **1.26** | **1.33** |
| greatest resident size | 8 GiB | 6.6 | 7.2 |
| the empty replica | catches up | 70 s after its restart, and only after an election | **never** |
| violations; stranded load | none | none; none | **promise 7**: 58 of 447 queries refused; none |
| other elections | | 2 | 0 |

An earlier run of seed 2 was void, because a field host tripped 264 ms late. In it, three other elections followed the kill and the empty replica's return.

- **The empty replica was in a livelock.** Installing the snapshot of 90 MB takes 1.5 s. It took that for a silent leader, left the group, and was sent another every 12 s.
  2897ee2 allows for the installation. A unit test reproduces the cause, and the next section repeats the storm.
  Why a leader was deposed while it served such a replica was not established. It encodes that snapshot in one turn of 0.5 to 0.9 s.
- **A new leader's first turn takes 1.0 to 1.5 s**, against 0.2 s in a storm of 40 s. I blamed the planners' tables, and made them resident in advance (a79711d). That gained nothing, and was reverted (d12d897).
  A profile then showed 0.58 s in clearing the term's large allocations on one core. Busy notices cover only 1 s, so such a leader is sometimes deposed at once. Cold starts needed up to ten elections.
- **2,200 controllers once stayed without grants** for minutes after a cold start, with their collectors reported down. The probable cause is a bandwidth probe that had timed a controller's disk write. Four starts since 4e4d359 were all ready.

## The storm again, with the livelock fixed

Two new seeds ran at b489cb1, on 18 machines each, with the same network and failures. No other run was made at that commit.
**The empty replica now catches up and no promise is violated, but p99 still misses its target, and leaders are still deposed under load.**

```sh
fenmark generate network --feeders 125000 --switches 1000000 --seed 1 -o network.json
fenmark generate storm --network network.json --faults 30000 --duration 10m --replicas 5 --replica-failures 0 --kill-leader-at-peak --seed N -o storm.json
# Add this event: {"at_s": 390, "type": "replica_kill", "replicas": ["follower"], "disk": "empty", "for_s": 5}
```

The bundles were prepared with `--gateways 1` for a small network, and their network and scenario files were then replaced by these. The p99 target is the one above; `leader-kill` was not measured again for it.

| | target | seed 3 | seed 4 |
| --- | --- | --- | --- |
| `restore_s` p50 / p99 / max | p99 2.79 | 0.88 / **3.18** / 12.6 | 0.87 / **3.24** / 27.6 |
| first close after the kill | 1 s | **1.08** | 0.94 |
| greatest resident size | 8 GiB | 6.8 | 7.5 |
| leader's cores, mean / max | | 2.5 / 5.0 | 2.5 / 4.8 |
| the empty replica | catches up | 42 s after its restart, of which 34 s is startup | 58 s after its restart, of which 39 s is startup |
| violations; stranded load | none | none; none | none; none |
| other elections | | 3 | 5 |

- **In both runs the killed leader's successor was deposed after 15 to 16 s**, during one turn of 0.31 or 0.37 s. What that turn did was not established. In seed 3, two more elections followed within 2 s, during the new leaders' first turns.
- In seed 4, three elections came between the empty replica's joining and its snapshot, and one more at 503 s. In seed 3 it caught up with no election.
- Seed 4's cold start took ten elections, and 132 s from the first replica's start until all controllers held grants. Seed 3's took three elections and 31 s.

## What limits it next

1. A follower should keep the draft and the contact tables allocated, so that a failover costs nothing for each switch.
2. A replica takes about 40 s to start. On a busy machine, parsing the network file of 470 MB took 24 s, and encoding it again for its digest 15 s.
3. Near the storm's peak the event loop is 86% busy, mostly with heartbeats, overdue polls and their answers. How much of the p99 that explains was not measured.

# Runs on several machines

## Problem

The reference utility has 25,500 device processes. At 3 to 4 threads each they do not fit under one machine's `pid_max`, and only separate machines can lose power separately. The hosts of such a run must agree on time 0, on `after` triggers and on who "leader" was, while none takes commands from another.

## Options

Only the chosen design was built. The others were rejected on paper.

| question | rejected | chosen |
| --- | --- | --- |
| time 0 | An agreed wall-clock instant. Wall clocks differ by tens of milliseconds and can be stepped, and the audit compares a plan seen as applied with a move on another host. | Each host measures the client host's monotonic clock every 2 s, best of 8 round trips, and corrects only by more than the measurement's own uncertainty. |
| "leader" | Each replica host asks its own replica. A host that is one election late would kill a second replica. | The client host resolves it once. Its `failure_start` record is the observation that the others read. |
| addresses | Discovery. A replica host that lost power would need it again. | A base port for each host, and offsets. |
| a late event | Stop at once, as `run` does. One slow second would take the plant away from the other hosts. | Report it, play on, and exit with status 3. |
| partitions | Discarding bytes in the relay, which breaks TLS on the heal anyway. | The relay closes connections. Silent loss is left to `simulate` and to real partitions. |

`run` is the one-host case of the same code, with no observation server.

## Measurements

14 virtual machines: a client (2 cores), 5 replicas (4 cores each) and 8 field hosts (8 cores each, about 3,200 processes each). Their traffic is tunnelled, with a round trip of about 3 ms, and some field hosts lost up to 29% of their CPU time to other tenants. Each figure is from one run.

| run | commit | result |
| --- | --- | --- |
| 100 faults in 40 s, `--min-passage 20`, a leader kill | f6586f1 | Ready in under 20 s. Clock error at most 3.9 ms, events at most 19 ms late. `restore_s` p50 0.754, p99 3.29. One violation: a repeated line test. |
| 300 faults in 100 s; power cut on 1, on 3 and on all 5 replica machines, then a partition | f6586f1 | Every host rejoined, and `stranded_kw` was 0. Two repeated line tests, one report that was an auditor error, and the livelock below. |
| the same storm and failures, with the field `packed` on 2 hosts | 0ebc95e | No violation, `stranded_kw` 0, `restore_s` p50 0.783 and p99 7.74 (27.1 before). Four elections, one for each loss of the leader or the majority. All 12,000 reported positions matched the plant at the end. |

## What real machines found

Neither problem had shown in the two one-machine storms that came before.

**A repeated line test.** An open inside the zone finished while the close was in its mechanism, so the supervisor did not know which segments the test had reached. Fixed in d8ceaf7.

**An election livelock.** When a majority came back from a power cut, the group went through terms 2 to 10 in 9 s and answered no query for 8 s. My first guess was that planning the backlog of outages blocked the replica's loop. A CPU profile showed otherwise: 56% of all replica time was in graph walks. After an election that needs an unproved replica, every tie is in doubt, so a walk over switches that may be closed spans the whole utility, once for each status. Each new leader stalled for about a second and was deposed. `simulate` cannot show this, since it charges nothing for CPU. Fixed in c61aa7d.

## A late fault

One lock guarded all field processes of a host, so a fault waited for the restart of 176 controller processes: it started 0.94 s late on 2 cores, which fails the run. With their own lock and queue for controller events, it started 0.13 s late.

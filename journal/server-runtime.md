# The replica's runtime

## Problem

One goroutine owns the pure replica. It must never wait for a socket, Raft must not wait behind a report storm, and 12,000 controllers'
heartbeats (about 6,000 datagrams a second each way) should cost the leader at most half a core.

## Queues

Each turn takes a bounded batch from five queues (peers, urgent datagrams, writes, heartbeats, reads) and flushes once. Batches are
bounded by count. The first version gave API requests a time budget, which bounded nothing: the core only queues a request, and serves it in `Flush`.

Datagrams are authenticated twice, in the receiving goroutine and in the core. The rate limit has to come after authentication, or
forgeries would spend their victim's tokens, and the core keeps its own check so that the simulator runs it. In the leader's profile, both
checks together were 10% of the samples, and system calls and futex wake-ups 53%.

## Batching heartbeats

`run --layout packed` on 1,500 feeders with no events; CPU time of the replicas over 6 s, from `/proc`; variants alternated. The machine
(32 cores, AMD EPYC, a VM) was shared with other heavy jobs.

| variant | leader, cores | busier follower, cores |
| --- | --- | --- |
| every heartbeat wakes the loop | 0.94, 0.89, 0.88 | 0.30, 0.28, 0.28 |
| **heartbeats are held up to 5 ms** (kept) | 0.57, 0.51, and one failed run | 0.24, 0.23 |
| that, and the receiver sleeps 1 ms after a partial batch (commit 36de729) | 0.57, 0.58, 0.45 | 0.33, 0.32, 0.27 |

In the failed run, all three replicas used about 7 cores, two died and the audit reported a violation. It coincided with an unrelated process
exhausting the machine's memory. Its logs were not kept, so that cause is likely and not confirmed. An earlier 12 s run of the kept variant, with the profiler on, gave 0.62.

The sleep was a wrong guess. The profile showed wake-ups as the main cost, but the sleep gained nothing on the leader, cost the followers more, and delayed urgent
datagrams. The leader is still slightly over its target. The largest single item left is `sendmmsg` for the acknowledgements, at 23% of the samples.
[A later change](runtime-steady-state.md) found why the sleep had not helped.

## Throughput

`go test -run '^$' -bench . -count 3 ./internal/server/fieldnet`, on loopback, without the core: 162,000 to 177,000 datagrams a second received and
authenticated, and 162,000 to 169,000 sent. The receive figure is probably bounded by the benchmark's one sender.

## Ports that survive a restart

Runs use free ports, and a restarted replica must get its own back. Passing it listeners that the launcher holds would make a killed replica accept
connections and buffer datagrams, which a dead process does not do. The launcher instead holds sockets that are bound but not listening (TCP), or connected to
themselves (UDP). The replica binds over them with `SO_REUSEADDR`.

## JSON

Connect's JSON codec discards unknown fields, so `"dryrun": true` would have made a real write. The server replaces it with a strict one.

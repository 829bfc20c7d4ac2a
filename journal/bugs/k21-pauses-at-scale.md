# Pauses at 12,000 controllers (K21)

The manual listed a model change, slow elections and a million controllers as causes of pauses. A tester (a model) also saw seven elections in a model change over 10 Mbit/s.
A model measured the following with `fenmark run` at 1,500 feeders, with 4 cores for each replica, on a 32-core machine with a load average near 50.

## A model change in a storm

| links between replicas | result |
| --- | --- |
| Loopback, 3 runs | A follower's longest turn took 0.22 to 0.39 s, with no election. |
| 10 Mbit/s with a queue of 300 KB, 2 runs | No violation. One run had no election, and the other two: a full queue delays a heartbeat by 240 ms. The slowest isolation took 4.0 s. |
| 10 Mbit/s with a queue of 64 KB, 1 run | The entry took 46 s to commit, and two plans were shown late. The queue dropped 1,800 packets to each follower. It was too short for loopback's 64 KB segments: plain TCP through such a queue stalled for over 12 s, and with an MTU of 1,500 sent 2.5 MB in 2.1 s. |

No run shows a broken promise: the time limits need at most 0.1 s between replicas, and the last row is an artifact of the test. Nothing was changed for it. [Slow elections](k15-plan-shown-applied-late.md) were shortened, and a million controllers stays a documented limit.

## 200 viewers in a storm

Each replica had 2 GiB. For 6 s each, 200 viewers sent the leader the largest request of each method that a viewer may call.

| state | result |
| --- | --- |
| 400 faults in 140 s, with only the [limits on large calls](list-plans-deposes-leader.md) | One election: 200 `WatchEvents` streams that began at version 0 occupied every core. |
| The same, with answers encoded on at most half of the cores (`server/encoding.go`) | No exit, election, violation or refused query of the auditor. The longest turn took 104 ms, and the peak memory was 1.1 GiB. |
| 99,000 tags and 11,000 dead segments, with closing stopped; lists and streams only | No exit or election, and 1.2 GiB. A whole list of tags or outages made a turn take up to 184 ms, which exceeds a heartbeat. That is [fixed](long-lists-hold-event-loop.md). |

**Test.** `TestStreamsEncodeOnHalfOfTheCoresAndStallNoOther` in `internal/server`.

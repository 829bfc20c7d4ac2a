# The leader's cost in the steady state

## Problem

With 12,000 controllers and no fault, the leader used 0.5 to 0.6 core against a target of 0.5. Its work is 6,000
datagrams a second each way, and the supervisor's own logic was a fifth of the profile. The rest was system calls and
thread wake-ups. The profile also summed to only 0.32 core while `/proc` showed 0.50; I take the gap to be the Go
runtime's monitor thread and kernel scheduling, but did not confirm it.

[An earlier attempt](server-runtime.md) made the receiver sleep 1 ms between reads, and gained nothing. My explanation:
Go registers every socket with its poller, edge-triggered, so each datagram wakes the polling thread whether or not a
goroutine waits for it.

## Options

`fenmark bench steady --seed 1`, all four variants at the same time on one 32-core AMD EPYC VM (load average 88), so that
they met the same noise. CPU time is from `/proc`, over three consecutive windows of 6 s.

| variant | leader, cores | busier follower, cores |
| --- | --- | --- |
| `x/net/ipv4` batches on a polled socket (4d5f2f0) | 0.40, 0.47, 0.48 | 0.18, 0.21, 0.22 |
| socket outside the poller, raw `recvmmsg` and `sendmmsg`, `poll(2)` when empty | 0.32, 0.35, 0.38 | 0.19, 0.22, 0.23 |
| **that, and a pause of 1 ms after a read that empties the socket** (18a5abf) | 0.30, 0.34, 0.34 | 0.18, 0.21, 0.22 |
| that, with 2 ms | 0.30, 0.33, 0.34 | 0.17, 0.20, 0.20 |

Leaving the poller gives about 0.10 core, and the pause 0.02 more. The pause costs a report 0.5 ms on average, of a restoration
of 700 ms; 2 ms gained nothing further. The price is 140 lines of Linux-specific code in `fieldnet/udp.go`.

The full 30 minutes at 18a5abf (seed 644347001, load average 13 to 254, mean 59) gave 0.33 core, 102 MiB at most, and no election.

## What is left

At 120,000 controllers the leader uses 1.3 cores. A third of that is `sendmmsg`, which on loopback includes the delivery
to the radio process, and a third is the event loop. The loop is the serial part, at 0.45 core, so by extrapolation one
group would saturate near 250,000 controllers on this machine. That was not run. Ingest on several cores was therefore not built.

Both authentications of a datagram together are a tenth of the profile, and stay.

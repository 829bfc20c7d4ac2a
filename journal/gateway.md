# The gateway: two for a substation, and bundles

## Problem

The deployment guide ended with no controller heard, because no gateway shipped. One gateway would also be a single point of failure for its
substations. And each status cost a replica one packet in the kernel.

## Two gateways

The options were compared on paper; only the last was built.

| option | verdict |
| --- | --- |
| A controller changes gateway after a timeout | It notices only after a missed answer, which takes seconds. |
| Replicas probe each gateway | At 40 probes a second, 236 gateways cost each replica about 9,000 packets a second, and a probe says nothing of the radio side. |
| Send everything through both | It doubles the downlink on the narrow radio. |
| **The collector copies the uplink to both, and the downlink takes one** | Chosen. The copies are the health check, and the uplink loses nothing. |

A replica drops the second copy by a hash, before authentication. It stops using a gateway that is 50 ms behind the other, and otherwise alternates, so that a
retransmission avoids a gateway that fails only toward the field. That failure raises no alarm. The first sketch used a restarted gateway at once, which
would have lost commands to the controllers that it had not yet learned. A gateway is now used for a controller only if it delivered that controller's last datagram.

The design assumes a collector that can send to two addresses. Without one, controllers send twice, and the radio pays.

Three storms of 200 faults in one minute ran on 12,000 controllers with `run --gateways 2`, with and without `--gateway-outage 5s`, which kills nine gateways in
turn. The machine was shared and overloaded. No run had a violation or stranded load.

| seed | `restore_s` p50 / p99, no kill | with kills |
| --- | --- | --- |
| 11 | 0.87 / 2.75 | 0.88 / 3.09 |
| 12 | 0.87 / 3.08 | 0.89 / 3.31 |
| 13 | 0.88 / 2.17 | 0.87 / 5.51 |

The p99 is worse in all three. In seed 13 it comes from one feeder, which tripped 0.6 s before the storm's leader kill, with both gateways running; one had
restarted 1.5 s before. For trips within about half a second of a gateway's kill, the time to the reclose command looked the same in both arms. Three storms cannot
separate a cost of 0.3 s from noise.

## Bundles

A gateway reads its socket at most once a millisecond, and sends what it found to each replica in packets of up to 1,360 bytes. A replica does the same for
acknowledgements, never holds a command, and bundles only toward a gateway that sends bundles, so a plain forwarder keeps working.

Steady state at 120,000 controllers, on one 32-core machine, at `7cd39bc`, with the radio processes as their own gateways. The runs alternated, and lasted 11 s
each. The arm without bundles replaces `AddToBundle` by `AddDatagram`, so it keeps the batched system calls.

| | packets for 100 datagrams | leader, cores | three replicas, cores |
| --- | --- | --- | --- |
| no bundles | 100 | 0.94, 0.87, 0.95 | 1.62, 1.58, 1.70 |
| bundles | 19, 24, 25 | 0.79, 0.85, 0.82 | 1.44, 1.64, 1.58 |
| bundles through one gateway process (one run) | 4 | 0.82 | 1.62, and 0.33 for the gateway |

The guess was that packets were a large part of a replica's cost. They are not: bundles save about 11% of the leader, and the saving for all three replicas
is within the noise of a busy host. Authentication, decoding and relaying are paid for each datagram. The other runs through gateway processes hit the measurement's time limit.

At 70,000 datagrams a second on an overloaded machine, the median one-way time was 1.0, 1.1 and 1.6 ms through a gateway, against 0.03 ms without.

## One port, two replicas

`SO_REUSEADDR` lets a replica share its field port with the launcher's reservation, and so also with a second replica. The socket now clears the option right
after it binds. Two binds within those microseconds could still both succeed.

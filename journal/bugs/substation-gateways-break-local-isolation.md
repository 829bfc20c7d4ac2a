# With a gateway for each substation, controllers beside a tie could not isolate

**Found by** a tester (a model), on real processes.

**Cause.** A tie's controller uses one substation's gateway, and has peers in the other. Each gateway dropped their datagrams, since it had never heard the receiver.

**Fix.** `--neighbours` names the gateways of adjacent substations. A peer datagram for an unknown controller goes to all of them. One that came from a neighbour teaches no address and is not passed on, so there is no loop. Forwarding through the replicas would need no configuration, but local isolation must work with all of them down.

**Cost.** Such a deployment must set the flag, and nothing checks that it has. The supervisor still isolates without it.

**Test.** `TestPeersOnNeighbouringGatewaysHearEachOther`.

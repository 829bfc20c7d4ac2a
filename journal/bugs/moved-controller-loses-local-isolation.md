# A controller that moved to another gateway lost its local isolation

Found by a tester (a model) on real processes. With no majority, a fault beside a tie was not isolated.

**Cause.** A gateway sent a peer's datagram to its neighbours only if it had never heard the receiver.

**Fix.** It also does so once the receiver has been silent for 5 s. The learned address still gets a copy, since a heartbeat on a narrow collector can take longer.
The manual now lists both gateways of a neighbouring substation, since one dead gateway in each could cut both links. A gateway with no `--neighbours` counts what it drops for that reason.
It has no model, so it cannot know at its start whether it needs any.

**Cost.** Some further datagrams between gateways, and only around a fault.

**Test.** `TestPeerDatagramFollowsAControllerToANeighbour` in `internal/gateway`.

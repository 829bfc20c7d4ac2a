# A gateway that was seconds behind stayed in use

Found by a tester (a model). With one of two gateways 8 s late, a third of the downlink took it, healthy controllers were declared silent, and no alarm appeared.

**Cause.** Any authentic datagram, however old, counted as proof that its gateway was current. So the lag measured silence, and not delay.

**Fix.** A gateway is delayed once it delivers a datagram over 50 ms after the other delivered the same or a newer one. Only a timely copy clears that, so a datagram that the
other gateway lost does not. A delayed gateway is used only if the other is silent, and raises the alarm after 5 s.

**Cost.** 16 bytes for each controller. A delay in the downlink alone is still not measured: retransmissions alternate between the gateways.

**Test.** `TestDelayedGatewayIsAvoidedAndReported` in `internal/server/fieldnet`.

# A gateway that fails only toward the field gets every command if the other is slower

Found by a tester (a model) on real processes.

**Steps.** Give a substation two gateways. Delay the traffic between the replicas and one of them by 100 ms each way. Drop everything from the replicas to the other, and keep its uplink.
After 17 s, inject a fault on a feeder of that substation.

**Seen.** The breaker has not closed after 33 s. `collector_down` is raised, and `gateway_silent` advises a restart of the only working gateway. Without the delay, restoration takes under 1 s.

**Cause.** `chooseGateway` judged a gateway by its uplink alone, and excluded a delayed one while the other delivered.

**Fix.** While one gateway is delayed, each replica scores the unanswered requests through the other. A dead controller counts once. From 500 ms after the sixth, retransmissions,
acknowledgements and grants alternate between both. First attempts still take the faster gateway, so that their replies end the fallback. After 5 s of replies that
needed the slower gateway, the alarm names the faster one instead.

**Cost.** During the fallback, a command or a poll loses its first attempt. If the collector fails for another reason, a delayed gateway also gets some datagrams until replies resume.

**Tests.** `TestUnansweredCommandTriesTheSlowerGateway` and `TestSlowerGatewayIsUsedOnlyWhileTheFasterFailsTowardTheField`.
The controller of `TestDelayedGatewayIsAvoidedAndReported` now replies: with heartbeats alone, that test required this bug.

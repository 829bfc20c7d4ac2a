# A gateway that fails only toward the field gets every command if the other is slower

Found by a tester (a model) on real processes.

**Steps.** Give a substation two gateways. Delay the traffic between the replicas and one of them by 100 ms each way. Drop everything from the replicas to the other, and keep its uplink.
After 17 s, inject a fault on a feeder of that substation.

**Seen.** The breaker has not closed after 33 s. `collector_down` is raised, and `gateway_silent` advises a restart of the only working gateway. Without the delay, restoration takes under 1 s.

**Likely cause.** `chooseGateway` judges a gateway by its uplink alone, and excludes a delayed one while the other delivers. Retransmissions do not try it.
A fix probably needs to know that replies are missing, which the test must then supply: today its traffic resembles that of `TestDelayedGatewayIsAvoidedAndReported`.

**Open.** `TestUnansweredCommandTriesTheSlowerGateway`.

# A controller exited if one of its two gateways had no route at boot

**Found by** a tester (a model), on real processes.

**Cause.** It connected a UDP socket to each, and `connect` fails with no route.

**Fix.** The sockets are not connected. Each datagram names its destination, and the controller checks the source of what it receives.

**Cost.** A route lookup for each datagram.

**Test.** `TestRadioLinkOpensWithNoUsableRoute`.

# A damaged receiver address made the radio emulator forward in a loop

A tester (a model) listed it as a lead. The cause was read in the code, and the loop was not reproduced on real processes.

**Cause.** A gateway returns a report whose receiver has become a controller's address to the radio. The radio took the gateway for that report's sender,
and then passed it every datagram for that controller, which the gateway returned.

**Fix.** The radio drops a datagram of its own controller that comes from a gateway. It costs nothing.

**Test.** `TestRadioDoesNotLearnAGatewayAsAController` in `internal/sim/device`.

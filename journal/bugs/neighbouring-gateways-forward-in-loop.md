# Neighbouring gateways forwarded peer datagrams to each other for ever

Found by a tester (a model) on real processes. Four gateways named each other by addresses that were not the sources of their packets. After a restart, they used three cores with 11 idle controllers.

**Cause.** A gateway recognized a neighbour's datagram only by its source address. Otherwise it learned that address as the controller's, and forwarded the datagram again.

**Fix.** A datagram for a neighbour gets a prefix of two bytes, and the receiver goes by that.

**Test.** `TestForwardedDatagramFromASecondAddressIsNotForwardedAgain` in `internal/gateway`.

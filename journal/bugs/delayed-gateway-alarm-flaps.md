# A gateway that was 100 ms behind raised its alarm only now and then

Found by a tester (a model) on real processes.

**Cause.** One prompt copy cleared a delayed gateway, and a datagram that the radio had duplicated looked like one.

**Fix.** Delayed copies raise a score, up to 6, and prompt ones lower it. The gateway is cleared at 0.

**Cost.** A gateway that has recovered is used up to six datagrams later.

**Test.** `TestDuplicatedDatagramDoesNotClearADelayedGateway` in `internal/server/fieldnet`.

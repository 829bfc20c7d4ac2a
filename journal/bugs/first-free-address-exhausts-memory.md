# One accepted model change exhausted every replica's memory

Found by a tester (a model): `first_free_address` 16,000,000 took up to 2.9 GB at every start, for a network of 32 switches.

**Cause.** Replicas and gateways keep tables by address, and any count up to 2^24 was accepted.

**Fix.** `InheritAddresses` refuses a jump past 100,000 plus four addresses for each switch. The limit is absolute, so repeated changes cannot
add up. A log that already holds such a change still opens, and still needs that memory.

**Test.** `TestFirstFreeAddressIsBoundedByTheNetwork` in `deploy`.

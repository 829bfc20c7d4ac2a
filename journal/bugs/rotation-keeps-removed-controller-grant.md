# During a key rotation, a removed controller with no uplink kept its grant

Found by a tester (a model) on real processes. It opened its switch in the mode `disabled`. Its tag stayed unconfirmed.

**Cause.** A restarted replica sealed the empty grant in the oldest generation. The controller only answers that, and its answer could not return.

**Fix.** Each poll of a removed controller is sent in every valid generation.

**Cost.** Two datagrams for each generation and poll.

**Test.** `TestRemovedControllerWithNoUplinkLosesItsGrantDuringARotation` in `internal/replica`.

# With two key generations, a removed controller keeps its grant

Found by a tester (a model) on real processes. It began when controllers came to [obey only their newest generation](retired-key-still-commands-switches.md).

**Steps.** Run `key add`, and install the key files. While the gateway is down, apply a model in which a spur's switch has no controller, and leave that controller running.
Restart the replicas, and start the gateway. Tag the switch do-not-operate, and put a fault on the spur.

**Seen.** The grant opens the switch under the confirmed tag, although the leader keeps sending empty grants. With one generation, it stays closed.

**Likely cause.** `revokeGrantIfRemoved` seals in the oldest generation, since `ObserveReport` never runs for a removed controller. `HandleDatagram` learns the generation in `Open`, which hides this in virtual time.

**Open.** `TestRemovedControllerLosesItsGrantDuringAKeyRotation` in `deploy`.

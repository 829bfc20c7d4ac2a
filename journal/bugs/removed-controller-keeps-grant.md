# A removed controller kept its grant

**Found by** a tester (a model), on real processes. A controller that still ran after its switch was removed, or made manual, could open it under any mode or tag.

**Cause.** The replicas dropped its reports, and sent it nothing.

**Fix.** The leader sends it an empty grant when the change commits, and for each of its reports after that. That needs no record: such an address is below the model's count, and belongs to no remote switch.

**Cost.** One short datagram for every few heartbeats of such a controller. One that is out of contact cannot be told. Refusing the change until it answers would prevent the removal of a dead controller, so docs/field-link.md says to disconnect it.

**Test.** `TestRemovedControllerLosesItsGrant`.

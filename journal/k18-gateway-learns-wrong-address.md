# One unauthenticated datagram diverted a controller's commands

**Found by** reading docs/deployment.md.

**Cause.** A gateway holds no key, and sent a controller's datagrams to the last source that had claimed its address.

**Fix.** The gateway keeps two addresses. The established one stays for as long as it is heard once a minute, whatever other sources send. The newest other one gets a copy, so a real move takes effect at once.

One case remains. If a false source is established first, as after a restart of the gateway, and a second false one keeps sending, the controller is reached only briefly after each of its own datagrams. Any bounded table has such a case, and an unbounded one would amplify traffic. Only keys in the gateway, or a verdict from a replica that the gateway could authenticate, would end it. It costs only time: datagrams are sealed end to end, commands expire, and the leader plans around a silent controller.

**Cost.** After a move, a controller's downlink is sent twice for a minute.

**Test.** `TestOtherSourcesDoNotDivertAControllersDatagrams`. `TestTwoFalseSourcesDoNotDivertANewController` shows the remaining case, and is expected to fail.

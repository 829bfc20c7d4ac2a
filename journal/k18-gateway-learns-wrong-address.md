# One unauthenticated datagram diverted a controller's commands

**Found by** reading docs/deployment.md.

**Cause.** A gateway holds no key, and sent a controller's datagrams to the last source that had claimed its address.

**Fix.** The gateway keeps two addresses. The established one stays for as long as it is heard once a minute, whatever other sources send. The newest other one gets a copy, so a real move takes effect at once.

One case remains. If a false source is established first, as after a restart of the gateway, and a second false one keeps sending, the controller is reached only briefly after each of its own datagrams. No rule within the gateway ends that:

| option | why it fails |
| --- | --- |
| A larger table | With no key, the gateway sees the same whichever of k + 1 sources is the controller, so a table of k loses it in one of those histories. One host has thousands of ports. |
| An unbounded table | Each command would be copied to every source, so the same host could fill the gateway's link. |
| Keys in the gateway | The keys are symmetric, so a gateway could then forge a close. |
| A replica's verdict on each source | It would need a key too, or trust in source addresses. It was not built, since it gives no guarantee: a host that reaches the port can also send datagrams in a replica's name until the collector is full. |

So only a firewall keeps the time limits against such a host, and the manual requires one. The case needs two false sources at once, and costs only time.
Datagrams are sealed end to end, so a diverted one is a lost one, which `fenmark fuzz` covers with one-way radio outages. Commands expire, and the leader plans around a controller that does not hear it.

**Cost.** After a move, a controller's downlink is sent twice for a minute.

**Test.** `TestOtherSourcesDoNotDivertAControllersDatagrams`. `TestTwoFalseSourcesDoNotDivertANewController` shows the remaining case, and is expected to fail.

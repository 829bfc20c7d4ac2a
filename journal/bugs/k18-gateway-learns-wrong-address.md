# One unauthenticated datagram diverted a controller's commands

**Found by** reading docs/deployment.md.

**Cause.** A gateway holds no key, and sent a controller's datagrams to the last source that had claimed its address.

**Fix.** The gateway keeps two addresses. The established one stays for as long as it is heard once a minute, whatever other sources send. The newest other one gets a copy, so a real move takes effect at once.

One case remained. If a false source was established first, as after a restart of the gateway, and a second false one kept sending, the controller was reached only briefly after each of its own datagrams. No rule within the gateway ends that:

| option | why it fails |
| --- | --- |
| A larger table | With no key, the gateway sees the same whichever of k + 1 sources is the controller, so a table of k loses it in one of those histories. One host has thousands of ports. |
| An unbounded table | Each command would be copied to every source, so the same host could fill the gateway's link. |
| Keys in the gateway | The keys are symmetric, so a gateway could then forge a close. |

**Second fix.** A replica gives a verdict on each contending source. That needs no shared key and no trust in source
addresses: the gateway's query has a token under a key of its own, which only replicas see. A replica confirms each
status once, so a replayed one does not count. A host that reaches the port can still flood the collector in a
replica's name, so the manual still requires a firewall.

**Cost.** After a move, a controller's downlink is sent twice for a minute. Each datagram of a contending source reaches a replica twice.

**Tests.** `TestOtherSourcesDoNotDivertAControllersDatagrams`, and `TestFalseSourcesDoNotDivertAControllersCommands` in `internal/server/fieldnet`.

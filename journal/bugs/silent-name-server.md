# One silent name server kept healthy replicas from electing a leader

Found by a tester (a model). After a cut of 3 s, three replicas had no leader for as long as the first of two name servers
was silent.

**Cause.** A dial had 750 ms, the lookup included, and the resolver takes 5 s to try the second server.

**Fix.** Peers' names are looked up in the background, as the gateways' were, and dials use the cached addresses. So
does the forwarding of the console's writes. The first close of the tester's run follows 1.4 s after the fault.

**Test.** `TestPeersReconnectWhileTheNameServerIsSilent`.

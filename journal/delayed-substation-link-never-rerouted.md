# A leader whose link to one substation is delayed lets every command expire

Found by a tester (a model) on real processes.

**Steps.** Run three replicas and three substations. Delay the leader's datagrams to both gateways of one substation by 2.2 s. After 17 s, inject a fault there.

**Seen.** After 33 s, 15 commands have expired and the breaker is still open, although both followers reach it. `status` shows no problem, and `outages` advises waiting a few seconds.
If those datagrams are dropped, restoration takes 1 s, through a follower.

**Likely cause.** `routeTable.observeReply` accepts a reply of any age, so the route never becomes suspect. An expired command is no evidence against a route.

**Open.** `TestCommandsArriveWhenTheLeadersLinkToASubstationIsDelayed`.

# A leader whose link to one substation was delayed let every command expire

Found by a tester (a model) on real processes.

**Steps.** Run three replicas and three substations. Delay the leader's datagrams to both gateways of one substation by 2.2 s. After 17 s, inject a fault there.

**Seen.** After 33 s, 15 commands have expired and the breaker is still open, although both followers reach it. `status` shows no problem, and `outages` advises waiting a few seconds.
If those datagrams are dropped, restoration takes 1 s, through a follower.

**Cause.** A reply of any age counted for the route, so it never became suspect. The probes' timeout also grew with the measured round trip.

**Fix.** A reply whose own round trip exceeds 1.5 s counts as none, and a probe times out by then. A first attempt judged each reply by the proved age of its status. That failed, since that bound keeps the benefit of the fastest earlier stamp.

**Cost.** A substation that is that slow for every replica is probed as a silent one is.

**Test.** `TestCommandsArriveWhenTheLeadersLinkToASubstationIsDelayed`.

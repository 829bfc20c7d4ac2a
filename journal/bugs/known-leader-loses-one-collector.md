# A leader that lost one collector restored nothing behind it (K20)

The manual listed it as not covered, and a tester (a model) showed it on real processes: 33 s after a single fault, both healthy segments were dead, although two replicas reached them.

**Cause.** Followers relayed reports, but not commands. The only remedy was a handover, which judged each replica's link as a whole.

**Fix.** The leader keeps a route for each substation (`replica/routes.go`). Six unanswered datagrams start probes of that substation by every replica, and four answers that only
other replicas got move the route to one of them. That follower seals the leader's messages as its own, so the controllers answer it, with no change to their protocol.
The term, the stamp and the command's lifetime stay the leader's, so the follower is only a delay on the link, which no safety argument bounds.

**Rejected.** A handover by collector cannot serve two substations that no one replica reaches. Passing on datagrams that the leader has sealed sends each reply into the broken link.
The handover stays for a whole link, where [it measured better](../partial-failures.md).

**Cost.** A round trip between replicas for each exchange on such a route, and one new kind of peer message, which an older follower ignores. Probes take at most 8% of a collector that has stopped answering.
Two replicas that each work in only one direction still do not combine.

**Test.** `TestCommandsArriveWhenNoReplicaReachesEverySubstation` in `internal/replica`, for each direction, with the loss of the first follower.

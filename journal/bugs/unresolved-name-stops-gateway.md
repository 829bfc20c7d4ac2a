# One replica name that did not resolve kept a gateway from starting

**Found by** a tester (a model), on real processes.

**Cause.** The gateway resolved all names once, at start.

**Fix.** That of unresolved-gateway-name-stops-replicas.md. Datagrams for an unresolved replica count as `dropped_no_route`.

**Cost.** A mistyped name is logged instead of refused.

**Test.** `TestUnresolvedReplicaStopsNoOtherAndIsRetried`.

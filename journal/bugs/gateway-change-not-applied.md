# A committed gateway change was ignored until a restart

Found by a tester (a model): after `model apply --substation` with an unchanged network, the replicas reached no controller.

**Cause.** `followModel` rebuilt the routes only when the `*grid.Model` pointer changed, and an equal network keeps its pointer.

**Fix.** It also compares the logged gateways.

**Test.** `TestGatewayChangeAloneTakesEffect` in `deploy`.

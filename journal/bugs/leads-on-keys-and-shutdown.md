# Four leads on keys and shutdown were real

| lead | cause | fix | test |
| --- | --- | --- | --- |
| `key list` counted revoked controllers. | The leader keeps a revoked controller's last status, and with it the generation. | A revoked generation counts as none. | `TestRevokedControllerCountsInNoGeneration` |
| `outages` blamed a revoked controller on its radio. | The advice knew only that it was silent. | It names the revocation and the key file. | `TestSilenceOfARevokedControllerIsBlamedOnItsKey` |
| Forwarded writes got HTTP 499 with no `Refusal`. | A shutdown cancelled the requests before it closed their connections. | Only the end of a connection cancels a request. A write that times out is refused as `OUTCOME_UNKNOWN`. | `TestShutdownAnswersNoCallAsCancelled`, `TestWriteThatTimesOutIsRefusedAsUnknown` |
| A controller with no uplink stayed silent on an old disk. | Its stored peer keys predated a revocation, and it took their presence as proof that they worked. | It also replies in an envelope while its peer key is not of its newest generation. | `TestControllerWithNoUplinkRegainsContactWithoutAValidPeerKey` |

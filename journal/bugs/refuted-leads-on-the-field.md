# Suspected bugs of the replicas and the field that break no promise

Testers and reviewers (models) noted these from the code.

| lead | finding |
| --- | --- |
| With three substations, one of them with under three controllers, one collector can block a recovery. | True, and the manual no longer denies it. A set of n witnesses can miss n/2 - 1, rounded down, so with one controller in the third substation, no set survives the loss of either other. With two, a set of eight would, but the initial set is implied by the model, and changing that rule would change it under existing logs. The wait needs a replica down and another restarted as well, which the promises exclude. |
| `findFallbackGateway` can choose a gateway that delivers commands expired. | True, and harmless. It carries no first attempt, and only every other repeat while the faster gateway brings no replies. A controller refuses an expired command. The measured delay is the uplink's, so excluding that gateway could give up the only working downlink. |
| With one substation, a leader whose datagrams are delayed never hands over. | Not reproduced: with a delay of 2.2 s, sudden or over 40 s, the command arrived. `TestCommandsArriveWhenTheLeadersLinkToASubstationIsDelayed` keeps the gradual case. [Routes through followers](only-diverged-replica-reaches-field.md) now cover one substation too. |
| A disk that hangs at boot stops a controller. | True. The controller is then silent, which raises an alarm and which every promise allows for, and it starts once the read returns. Starting empty instead would overwrite its witness, so a shared disk that is merely slow could [block a recovery](empty-witnesses-block-recovery.md). |

# A switch has one id

**Problem.** A model change matched a removed switch to the first new one on the same two buses, and logged the removed controller there.
If the change also added a bypass, the bypass could take that record. A tag on the real switch was then confirmed while its unreachable
controller still held a grant. Moving a manual switch's id onto those buses lost the record in the same way.

**Options.**

| Option | Result |
| --- | --- |
| Log the controller on every new switch on those buses | It cures the bypass, but not a moved id or a new terminal bus. A renamed switch still loses its position and its key. |
| Refuse every change that both adds and removes a switch | Safe, but it refuses ordinary work orders on unrelated feeders. |
| Identify by id alone, and refuse only a switch that takes another's position | Chosen. |

**Design.** `--rename` is applied to a copy of the model in force before the comparison, so addresses, records and differences need no
second rule. Positions are compared by segments and not by buses, since a replacement often comes with a new pole. They only cause refusals.

Safety does not rest on that detection. The controller of a switch that is removed or moved goes into the policy. Until it reports an empty
grant, no tag is confirmed on a manual switch that is new, moved, or between the same segments, and an existing tag there is confirmed again.

**Tests.** `TestRemovedControllerIsNotMatchedToABypass`, `TestAmbiguousChangeIsRefusedWithItsRemedy`,
`TestTagOnASwitchThatTakesTheBusesOfARemovedControllerIsConfirmedAgain` and, with real processes, `TestRenamedSwitchObeysCommandsWithItsKey`.

# The estimate excluded an open beyond a manual switch

**Found by** `fenmark fuzz`, and traced by a model. In both cases a switch counted as certainly closed for a fraction of a second after it had opened. No close depended on it.

| regression case | cause | fix |
| --- | --- | --- |
| `trip-beyond-manual-switch-in-loop` | Only an outage of a recloser's own segments allowed for its trip. In a loop, the report came from the other end of its zone. | An outage of its zone does too. |
| `grant-opens-beyond-unmarked-open` | A grant opened a switch on the flag of a peer, in an outage that an unmarked open had kept from the switch itself. | A peer whose record lacks its far side's latest outage may have flagged. |

**Cost.** One walk of the zone for the position of a live switch that borders a manual one.

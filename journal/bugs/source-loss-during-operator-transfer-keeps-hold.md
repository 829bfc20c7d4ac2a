# A brief loss of the source kept the switch of an operator's transfer held

Found by `fenmark fuzz`. An operator opened a switch and closed a tie. The source on the switch's other side was lost 0.14 s later, and a later fault left load dead behind the held switch.

**Cause.** Such a switch becomes an ordinary open point once both of its sides are live. The leader tested that once, at the end of the segment's hold, when the other side was already logged as dead.

**Fix.** The switch's own record decides too, whenever it arrives.

**Why it is safe.** The record must show the open, the loss that came with it, and the end of that very outage with the other side live for longer than a sensor lags. Only a person can end a held outage.
Neither side may be held. An open in a loop causes no loss, and so stays held, as does an open by hand.

**Test.** `TestRegressions/source-loss-during-operator-transfer-keeps-hold`.

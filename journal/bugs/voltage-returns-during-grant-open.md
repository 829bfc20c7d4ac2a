# A false flag at a brief loss of the source opened an adapted switch live

Known since [the rules for `start` switches](../start-switch-opens.md), as their third history: no majority, nothing recloses, and a DNP3 device flags falsely as its source is lost.

**Cause.** An adapter measures no sag, so that loss looks like a trip. Where the network recloses, the grant already needs the announced lockout, which a lost source never gives. Where it does not, nothing was announced.

**Fix.** If nothing recloses, the grant of a switch behind an adapter gets a sequence time of 1.5 s, provided that its feeder's breaker is behind one too. The existing relay then carries the trip. The protocol is unchanged.

**Cost.** With no majority, such a switch does not isolate if a controller between it and the tripped switch is silent, as in a network that recloses. Protection keeps the fault dead.

**What remains.** A native `start` switch, which only the simulator has, keeps its 3 s and the hazard of an unrecorded loop (`unmarked-loop-without-majority`). The only safe rule, a wait for the longest sequence, breaks promise 6 in every such network.

**Test.** The case `false-flag-without-majority`, which was expected to fail.

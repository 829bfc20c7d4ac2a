# A plan shows as applied late while an operator cycles a breaker (open)

Found by `fuzz`, with seed 300112734. After three faults, with one uplink down, an operator opens and closes a breaker twice. A finished plan shows as applied more than 5 s later.

**Open.** The cause is not traced, and no fix was tried. The regression case of this name is expected to fail.

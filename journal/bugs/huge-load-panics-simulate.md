# A `kw` of 1e12 panicked `simulate`

**Found by** a tester (a model). The network passed `validate`.

**Cause.** The plant builds a network of each tree with its present load. The cold load of a pickup exceeded the limit of a network's numbers, so that build failed.

**Fix.** A scenario is refused, with the bus and its values, if the cold-load factor, the peak of the profile and the largest `load_change` together scale a load beyond 1e12.

**Cost.** A scenario with such a load is refused even if nothing picks it up. The check does not multiply overlapping `load_change` events, which for a load of 1,000 kW would take five at the largest factor.

**Test.** `TestParseRefusesALoadThatItScalesBeyondTheLimit` fails without the fix.

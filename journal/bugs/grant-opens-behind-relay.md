# The estimate excluded a grant's open behind a switch with no indicator

Found by `fuzz`, in the seeds 610000237 and 82002375 of `--ordinary --practices`. A manual switch is opened with no mark, and a fault on its supply side trips the breaker.
A dead switch with no indicator relays that entry to the next controller, which opens under its grant. The estimate counted that switch as closed until its report. No wrong move followed.

**Cause.** The estimate allowed such an open only after a later loss of the relay's own far side, and not of the rest of that zone.

**Fix.** It reads the whole zone, across further switches with no indicator. A segment that is still live there counts too, since its loss may be unreported.
In seed 82005844, an operator opens such a switch 18 ms before the trip, and it still relays. So the zone also continues across an open switch whose sides lost voltage together, and any sag in it counts.

**Cost.** A silent switch in that position is enclosed before a pickup, like any other that may have opened.

**Test.** The cases `grant-opens-behind-relay-after-unmarked-open` and `relay-opens-just-before-trip`.

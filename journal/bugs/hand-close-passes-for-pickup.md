# A close by hand passed for a pickup, and its loop hid a fault

Found by the fuzzer, as seed 600183254. A command closed one tie onto a dead segment, and a crew closed a second tie 28 ms later. At the
next fault, the second tie lost its voltage with no sag, and the estimate cleared the faulted segment until the first tie had reported.

**Cause.** A loss with no sag clears a segment, unless there may be a loop. A close by hand counted as no loop if the switch had sensed
one dead side before it. Its sensors had yet to show the other supply.

**Fix.** That inference is removed: every close by hand may have made a loop. No other regression case needed it.

**Test.** The regression case `seed-600183254`.

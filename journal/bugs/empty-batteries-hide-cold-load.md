# A feeder had no cold load after a lost source emptied its batteries

Found by `fuzz --seed 66100175 --seeds 1 --ordinary --with batteries`. The three controllers around `f2-b1` stopped before any majority had logged its outage, and started together as new cabinets. Admission then allowed for a cold load of 1.000, against 1.013.

**Cause.** A new cabinet with a battery adds the cold load of an unseen outage unless another sensor of its segment is in contact. The first answer through a collector ends the silence of all its controllers, so the two others counted as in contact, with their statuses from before the outage. The later two then counted the first.

**Fix.** The other sensor must have sent a status since its silence ended (`MayBeSilent`).

**Cost.** A new cabinet just after an election can add an estimated cold load that no outage caused.

**Test.** The case `empty-batteries-hide-cold-load`. It failed in 1 of 11 runs, and now in none.

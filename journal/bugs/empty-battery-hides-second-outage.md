# An earlier cold load hid the outage that emptied a battery

Found by `fuzz --ordinary --practices --with crews,undeclared-work,orders`, in seed 880000220. Admission allowed for a factor of 1.75 on a segment whose cold load was 2.15.

**Cause.** The segment's only controller lost its events with its battery, in a second outage. A new cabinet adds the highest cold load for such an outage, unless the log has it.
Any held cold load counted as that outage's, even the one of an earlier and shorter outage.

**Fix.** Only a cold load from an outage whose end the old record lacks counts.

**Cost.** A new cabinet with a battery, within the hold of an earlier outage, reserves the highest cold load for a segment with no other sensor.

**Test.** The case `empty-battery-hides-second-outage`, which failed in 14 of 20 runs, and now in none of 60.

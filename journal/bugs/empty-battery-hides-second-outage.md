# An empty battery hid an outage's cold load

Found by `fuzz --ordinary --practices`, in seed 880000220 with `crews,undeclared-work,orders`, and in 920000074, 920000223 and 920000403 with `crews,orders,batteries`. Admission allowed for too little cold load, such as 1.0 for 1.37.

**Cause.** A segment's only controllers lost their events with their batteries. Their new cabinets added no cold load in two cases:

- The segment held one already, of an earlier outage, or of a supply that was only assumed.
- It was logged as dead, and no switch had reported that loss, so no loss count stood for the outage.

**Fix.** A new cabinet with a battery always adds one. After a logged pickup, its factor grows by the time since then. A logged outage that a new record ends adds its own, whatever the counts.

**Failed attempt.** Skipping only a cold load that the old record could not have caused fixed the first seed, and missed the assumed supply.

**Cost.** After each empty battery, the cold load of a segment with no other sensor counts about 10 s more of dead time, and lasts that much longer.

**Tests.** The cases `empty-battery-hides-second-outage`, `empty-battery-hides-late-close` and `empty-batteries-hide-whole-outage`. They failed in 14 of 20, 9 of 9 and 7 of 9 runs, and now each in none of 26.

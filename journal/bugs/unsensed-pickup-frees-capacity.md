# The planner offered a backup's capacity twice, for a moment

**Found by** the story `capacity/joint-planning`, in about 1 of 50 seeds. A dead switch opened for a pickup that no longer fitted. Its close was never released.

**Cause.** A switch senses its contacts and its voltages separately. Between the report of a close and that of the voltage, the planner took the switch as unexplained, and so as open, and did not count its load.

**Fix.** For `sense_ms` after a commanded close, a controller in contact explains the dead side, and the load counts.

**Cost.** None.

**Test.** That story, with seed 3. It now passes 300 seeds.

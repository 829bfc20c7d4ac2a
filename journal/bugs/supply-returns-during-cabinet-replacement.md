# A supply that returns during a cabinet's replacement has no cold load

Found by `fuzz`, with seed 400100672. A crew closes a manual tie onto a dead segment while the cabinet of its only controller is replaced. Admission then allows for no cold load.

**Cause.** A cold load is logged for an outage whose end a record shows, or estimated for a segment that nothing measures. The new record starts live, so the segment was measured and had no outage.

**Fix.** `startRecord` logs the cold load of an outage that ended before the new record and that no other record holds, from the upper bound on its length.

**Test.** The regression case of this name.

**Cost.** That bound includes the time until the new cabinet is heard.

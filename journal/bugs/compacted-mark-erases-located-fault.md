# Compaction of an early closed mark erased a located fault

Found by a tester (a model) on real processes. A lateral with no sensor had a repaired segment, and a faulted one behind it. Its manual switch was marked closed before the crew closed it.
After 20 s the fault left the list, and automation later closed onto it.

**Cause.** The mark made the repaired segment live by derivation, so the switch had no dead side, and compaction dropped the mark. The fault then shared the lasting supply of the sensor before the switch.

**Fix.** A closed mark is kept while a segment that depends on its switch is dead, unless a sensor behind the switch shows the supply.

**Test.** `TestCompactionKeepsAClosedMarkTowardASuspect` in `internal/supervisor/execute`.

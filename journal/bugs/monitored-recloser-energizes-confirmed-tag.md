# A recloser that was monitored only energized a confirmed tag

Found by a tester (a model), with the real programs and a DNP3 outstation of its own. A tag was confirmed in the dead time of a recloser whose map had no `in_sequence`, in 9 of 9 runs.

**Cause.** An unmapped point read as off.

**Fix.** Such a switch is in a sequence whenever it is open, and neither locked out nor blocked. `check` says so. Refusing the map would have stopped installations that only monitor.

**Cost.** A recloser with neither `in_sequence` nor `lockout` counts as possibly closed for as long as it is open.

**Test.** `TestOpenRecloserWithNoSequenceInputMayReclose`.

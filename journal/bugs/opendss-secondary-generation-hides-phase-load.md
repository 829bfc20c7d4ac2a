# One-phase generation on a secondary hid load from its phase

Found by a tester (a model), who compared the import with DSS C-API 0.14.5. 360 kW of load and of PV on phase a came in as 120 kW on each phase, and a plan put 50.5 A on a line of 30 A.

**Cause.** The gross load was the net current plus the sum of the generation, divided equally among the phases.

**Fix.** The secondaries are solved again with their generation off and the primary voltages held. Each phase takes the larger of its two powers as load, and the difference as generation. That covers any connection of the windings, and the losses at gross load.

**Cost.** One more solution if a secondary has generation. A service transformer that cannot carry its gross load at any voltage is refused.

**Test.** `TestOpenDSSSecondaryGenerationKeepsItsPhase`.

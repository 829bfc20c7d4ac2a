# EPRI J1 differs from OpenDSS, since its loads depend on the voltage

Open. Found by comparing published feeders with DSS C-API 0.14.5: J1 differed by 0.005 pu, where the others matched within 0.0001 pu.

**Cause.** J1's loads have `model=4`, and the import takes every load at constant power. The comparison ran J1's own `Solve`, and only then set constant power. Two regulators stayed at other taps within their bands.

| the engine's loads in `Master_withPV.dss` | its nine taps | voltage error, pu | current error |
| --- | --- | --- | --- |
| Constant power in every `Solve` | 1 -1 5 3 10 2 2 3 5 | 0.000006 | 0.002% |
| As published, then constant power | 1 -1 5 3 10 2 2 4 6 | 0.0051 | 0.6% |
| As published | 1 0 5 4 9 4 2 7 6 | 0.012 | 16%, on a lateral with 7 A |

`Master_noPV.dss` gives 0.000007, 0.0061 and 0.010 pu. So nothing else in J1 is misread.

**Why it is open.** The network's power flow has no load that depends on the voltage, so a match needs a new electrical model.
Importing each load's solved power was rejected without being built: at a low normal voltage it would understate what the load draws once a transfer raises that voltage.
The note on load models now says that currents, voltages and taps can differ.

**Test.** `TestOpenDSSLoadOfConstantImpedance` is the expected failure, with the engine's current. `TestOpenDSSNotesWhatMaySurprise` checks the note.

# The OpenDSS import differed from the engine in the order of controls and edits

Found by `tools/compare_opendss.py` against DSS C-API 0.14.5: 13 of 2,000 scripts differed with no note, by up to 0.014 pu. The tool also skipped 32 scripts that had a note on a switch or a tap. It now compares those, and draws a `SwtControl`'s `lock` and more delays.
Each round of fixes was followed by new scripts, whose failures were shrunk by line and explained from the engine's source.

| cause in the engine | the import now |
| --- | --- |
| A `SwtControl` acts after its `delay`, 120 s by default, so regulators and capacitors first settle on the earlier topology. | Replays the circuit up to that delay, as it does an earlier `Solve`. |
| A capacitor step that waits for its delay is not cancelled when a faster control removes its cause. | Follows it. |
| `vmin` overrides only a bank that a control has switched off. A control also closes a bank after its `Open`. | Follows the first, and refuses the second. |
| A regulator with no supply runs to its highest tap. | Follows it in a replay. |
| A locked `SwtControl`, or one with controls off, does not move. | Follows that for `normal`. It refuses an `action` or a `state`: the script and the engine then disagree on a switch, and neither position is the safe one. |
| With `pf`, exceeding either of `kvarmax` and `kvarmaxabs` sets the kvar to the limit of its own sign, which can be higher. An inverter that is off keeps its last `kvar` under `%pminkvarmax`. | Follows both, with a warning. |
| `pfpriority` at the kVA limit keeps the requested ratio, not the limited one. | Follows it. |
| An idle storage between `%cutin` and `%cutout` toggles in each iteration. | Refuses it if the kvar follows the inverter. |
| Some edits keep the admittance that `Solve` or `CalcVoltageBases` cached. | Refuses them. Following the engine would drop a length that the author corrected. |
| The core's admittance is referred to the tap. | Does so in the network too. It was too large by the square of the tap. |

**Cost.** One more solution for each delay of a `SwtControl` that moves, within the limit of eight replays. The scripts that are now refused imported before.

**Tests.** Ten new cases of `TestOpenDSSAgreesWithItsEngine`, eight of `TestOpenDSSRefusesWhatItDoesNotApply` and one of `TestOpenDSSNotesWhatMaySurprise` fail without the fix.

**Result.** One of the 2,000 scripts from seed 500001 still differed, by the rule for `vmin`. With that fixed, none of the 2,000 from seed 600001 differs: 1,926 match, 68 are refused by name, and the engine does not converge on 6.
Most refusals are moves of a locked `SwtControl`, which the generator draws often. The generator draws no fuse and no line spacing, and few orders of commands, so other differences may remain.

A tester (a model) then found three more. A `SwtControl` that was disabled after its `Solve` had not moved, so an open switch came in closed. An edit of a geometry after its use was ignored, and is now refused.
The third was a regression of the fix: a suppressed `action` was refused although an `Open` command had the same effect. Each has a case in those tests.

Of 2,000 further scripts from seed 700001, 1,922 match, 68 are refused, the engine fails on 9, and one differs by 0.002 pu. Its `mvasc1` exceeds 1.5 times its `mvasc3`, so the engine's zero-sequence impedance is negative.
It has [its own fix](opendss-negative-zero-sequence.md).

## Published feeders

The 101 scripts of `dss-extensions/electricdss-tst` that imported before these fixes give the same networks, byte for byte. The engine ran each master file below, and then solved again at constant power.

| feeder | largest voltage error |
| --- | --- |
| IEEE 13, 37, 123, 8500 and European LV; EPRI K1, M1, ckt5 and ckt7; Civanlar | 0.0001 pu |
| EPRI J1 with PV | 0.0051 pu, since its own `Solve` [sets the taps with voltage-dependent loads](opendss-load-models-ignored.md). |
| IEEE 34 and 9500 | Not compared: the engine did not converge at constant power. |
| EPRI ckt24 | Refused by name, for its loops. |

**The lead on the 9500-node feeder** was that the engine gives 0.90 to 0.92 pu after plans that close a tie, through a reversible regulator. It is refuted for this export, which has none.
With generation off, the engine's lowest voltage is 0.896 pu in the normal state, and the import warns of 0.891 pu. After 15 plans with ties it is 0.895 to 0.906 pu, each time at a node that has 0.896 or 0.897 pu in the normal state.

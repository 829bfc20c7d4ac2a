# A source with a high `mvasc1` differed from OpenDSS

Found by `tools/compare_opendss.py`: one of 2,000 scripts from seed 700001 differed from DSS C-API 0.14.5 by 0.002 pu.

**Cause.** If `mvasc1` exceeds 1.5 times `mvasc3`, the engine's zero-sequence impedance is negative. The import used 0. A refusal would hit any script that sets only a low `mvasc3`.

**Fix.** The script's circuit is solved with the engine's value. The network's source gets 0, behind the voltages that give the solved normal state, and a warning says so. The engine's value there could give the matrix a negative diagonal, which the format refuses.

**Cost.** Such a source has slightly unbalanced voltages. No format changes. The 44 IEEE and EPRI scripts of `dss-extensions/electricdss-tst` that import give the same networks, byte for byte.

**Tests.** The case "negative zero-sequence impedance" of `TestOpenDSSAgreesWithItsEngine` fails without the first part, and `TestOpenDSSSourceHasNoNegativeZeroSequenceImpedance` without the second.

**A wrong guess.** Scripts still differed at a ratio of exactly 1.5, and of exactly 2 with equal X/R ratios. A zero pivot in the importer was suspected, but moving the value off it changed nothing.
The engine's answer jumps at those points: it has 0.8748 pu at `mvasc1=750` and 0.9879 pu at 750.01. The import has 0.9879 pu at both.

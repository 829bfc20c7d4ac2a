# The OpenDSS import ignored or misread settings

Found by a tester (a model), who compared the import with DSS C-API 0.14.5. Fifteen scripts were misread with no note, such as 10 kW for 1,800, and seven ordinary ones were refused.

**Cause.** Readers picked the properties that they knew and ignored the rest. They also read final values, where the engine keeps state from line to line and from one `Solve` to the next.

**Fix.** The engine's own tables of commands, options and properties are marked as applied or inert, and anything else is refused. Loads, sources and inverters derive their quantities after each line. A device's moves, `tapnum` and the taps and steps of an earlier `Solve` are written into their element in command order, which replaces three special cases. Capacitors switch by step. Parallel transformers, shapes in kW, efficiency curves, line spacings, tape shields and ungrounded sections import.

**Cost.** Up to eight more solutions for a script that changes after a `Solve`, and one more check if it has regulators. Unknown options and some settings that were ignored are now refused. Loads can change, so networks must be imported again.

**Test.** `TestOpenDSSAgreesWithItsEngine` with the engine's recorded solutions, `TestOpenDSSRefusesWhatItDoesNotApply`, `TestOpenDSSNotesWhatMaySurprise` and `TestOpenDSSAcceptsOrdinaryText`. The test of Carson's equations now sets `earthmodel` before its lines, as the engine needs.

**The engine** was built from its tag 0.14.5, with KLUSolveX and Debian's SuiteSparse.

**Failed attempts.** With the tester's finds fixed from the engine's source, 200 of 400 scripts of `tools/compare_opendss.py` still differed. The causes were `~` after `like`, which edits the original, sequence values that outlive a matrix, and the engine counting the steps of a delta bank several times. The import follows the first two with a warning. It does not follow the third, which the generator omits. The engine crashes on an `XYCurve` with `points`, so that form was not compared.

**Still different,** until [a later fix](opendss-order-of-solution.md). Of 2,000 new scripts, 13 differ with no note. In 5 the engine raises a `PVSystem` to `kvarmax` once its output exceeds `kvarmaxabs`. In 6 a `SwtControl` acts after a regulator or a capacitor, which then rests at another step of its band. In 2 the engine keeps a geometry's impedance from an earlier `Solve` despite an edit. Fuses were not generated, since the engine's heap was corrupted in each run that had them.

**Published scripts.** Of 293 in `dss-extensions/electricdss-tst` that define or compile a circuit, 68 imported before and 101 do now. `InvControl` is the commonest first cause of a refusal, with 86.

**Other formats.** pandapower and MATPOWER already divide shared ratings and keep generation by phase. A negative MATPOWER rating is refused.

# The importer refuses some solvable files with voltage control (partly fixed)

Seen by a tester (a model). Of 250 solvable two-bus files, with 1 to 10 MW on a 10 km line at 20 kV, 61 were refused.

**Cause.** Each correction of reactive power used only the reactance, and was made before the voltages had settled. On a resistive line, it overshot.

**Fix.** A correction waits for the voltages, and the steps are halved while they gain little. The limit is now 2,000 iterations.

**Still open.** 37 of those files are refused. In each, the generator would absorb over 1.4 times its active power. They probably need Newton's method, which was not tried.

**Tests.** `TestVoltageControlConvergesWhereLossMovesTheVoltage` in `internal/importer`. `TestVoltageControlConvergesAtExtremeReactivePower` is expected to fail.

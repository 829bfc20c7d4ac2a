# The importer refused solvable files with voltage control

Seen by a tester (a model). Of 250 solvable two-bus files, with 1 to 10 MW on a 10 km line at 20 kV, 61 were refused.

**Cause.** Each correction of reactive power used only the reactance. On a resistive line it overshot, and the voltages collapsed.

A first fix let the voltages settle before each correction, and halved the later steps. It left 37 files refused, since it never took a step back.

**Fix.** A step that collapses the voltages, or more than reverses the deviation, is repeated at half its length. The secant method scales the next step.

**Test.** `TestVoltageControlConvergesAtExtremeReactivePower` in `internal/importer` imports 292 solvable files. The first fix failed 104 of them, and this one fails none.

# A script that includes a library twice was refused

Found by a reviewer (a model), who ran 48 ordinary scripts through the engine and the importer. It was a regression of `e50e1c7d`.

**Cause.** A second `New` of a wire, geometry or curve is an edit, and each edit after a use was refused, even if it changed nothing.

**Fix.** Whole copies of one definition are accepted. A second definition with any other value is still refused by name. It costs one more pass over the object's properties for each use.

**Tests.** The case "library that is included twice" of `TestOpenDSSAgreesWithItsEngine` fails without the fix. `TestOpenDSSRefusesWhatItDoesNotApply` has a definition that differs.

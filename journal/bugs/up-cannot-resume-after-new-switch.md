# `up` could not resume after a model change added a controller

Found by a tester (a model): `up` waited a minute for a controller that its plant does not have, and exited with status 3.

**Cause.** Time 0 waited for `ready`, which counts the controllers of the model in force.

**Fix.** A lasting utility reads the model in force, and waits only for the controllers whose addresses its plant runs.

**Test.** `TestUpResumesAfterAModelChangeAddsAController` in `deploy`.

# A healthy suspect stays dead although the auditor finds a safe way to it

Found by `fenmark fuzz`. In one case the model and the nearest switch disagree about its line test. In the other, an indicator beside a repaired segment is marked bad.

**Cause.** Not traced. In both, the segment or its path needs a line test, and the planner finds none.

**Open.** The regression cases `remaining-suspect-behind-denied-line-test` and `bad-indicator-beside-repaired-suspect` are expected to fail.

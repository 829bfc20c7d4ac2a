# New cabinets proved that a close in doubt had never happened

Found by a developer (a model), in a fixture. A silent tie closed onto a hidden fault, and the other sensors of its target returned as new cabinets. The leader inferred that the tie had stayed open.

**Cause.** A new cabinet takes the number of the logged outage, so the target seemed to have had no supply since.

**Fix.** That proof needs a record that began before the release of the close.

**Cost.** Such a close stays in doubt until its controller reports, or its two sides differ in voltage.

**Test.** `TestInfer`, with a brief supply that only replaced cabinets sensed.

# A clear finding could still rise when a cabinet was replaced

Found by a tester (a model). With 80 faults 20 ms apart, some healthy segments were faulted after `up` was killed.

**Cause.** A finding that lacks a report may be revised by later events, but the events that remained could revise it too.

**Fix.** `freezeFindings` compares each verdict just after the drop, and forbids a revision that needs no new event.

**Cost.** A frozen suspect needs a repair report even if its silent switch could later clear it.

**Test.** The regression case `seed-930048565` covers `freezeFindings`, and `fuzz` asserts that no such entry changes a verdict. The tester's script passes.

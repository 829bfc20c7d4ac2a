# The plant refutes a counterexample with an unreported line test (open)

Found by `fenmark fuzz`, seed 200077843 at `f779b12`. After a close by hand, a second fault and a delayed downlink to the breaker, the auditor called a segment undecidable. On the plant, the steps of its counterexample do not break promise 1.

**Not fixed.** The cause was not traced. It differs from that of [K16](k16-counterexample-at-its-trip.md). The auditor may excuse late or stranded load in such a case.

**Test.** The regression case of the same name, which is expected to fail.

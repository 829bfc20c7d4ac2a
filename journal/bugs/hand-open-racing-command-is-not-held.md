# Over DNP3, an open by hand that races an automatic open is not held

**Found by** a tester (a model), on real processes, in 3 of 3 runs. A source is lost, and a crew opens its breaker by hand within about 0.2 s of automation's own open. Automation closes that breaker when the source returns. Native devices pass, and `8cbb2449` fails too.

**Cause,** by reading. The device reports no cause of a move, so the adapter's `attributeMove` gives any open to the command that is under way.

**Open.** No fix was tried. After the operate, the two histories probably give the same readings. An open between the select and the operate could be told apart.

**Test.** The case `hand-open-racing-command-is-not-held`, which is expected to fail.

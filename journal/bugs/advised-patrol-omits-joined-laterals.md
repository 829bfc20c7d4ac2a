# The advised patrol omits the laterals of a joined outage

**Open.** A tester (a model) found it on real processes, in the last check. `ec8eac45` does the same.

**How it shows.** Under an order, a crew moves a section onto another that an operator has de-energized. The moved section is `unproved`, and its next action names its own laterals. After that report, the healthy laterals of the other section are `faulted`, and both stay dead until a second patrol.

**Likely cause.** `explainUntested` walks the segments of one incident, and the rule on unreported laterals covers the whole zone. No fix was tried.

**Test.** `TestAdvisedPatrolCoversTheLateralsOfAJoinedOutage` is expected to fail.

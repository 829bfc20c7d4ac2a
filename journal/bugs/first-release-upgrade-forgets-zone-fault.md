# An upgrade from format 1 forgot a fault in a zone

Found by a tester (a model) on real processes. `238b796` had located a fault in a zone that a manual switch divides. After the upgrade, a line test met it.

**Cause.** Format 1 logged a condition only for a fault in one segment, and derived a zone's fault from statuses that the upgrade drops.

**Fix.** The first leader restricts each dead zone of several segments that may be such a zone: one that is isolated, or whose incident has no logged fault.

**Cost.** A healthy zone of that kind which is dead at the upgrade needs a repair report. A zone that only silent controllers had joined is still found by a line test, since format 1 logged no silence.

**Test.** `TestUpgradeFromFormat1TestsNoFaultThatWasLocatedInAZone`. The tester's script passes in 3 of 3 runs.

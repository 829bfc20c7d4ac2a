# After a marked open in a faulted zone, a found fault no longer restored it

Found by a tester (a model), in plain use. A crew opened a manual switch of a faulted zone, repaired the fault, and closed the switch. `repair --found` said that the zone may be energized, but its laterals stayed `unproved`.

**Cause.** The open mark made each lateral of the other part unproved, since a fuse may have failed. Only a lateral's own report ends that.

**Fix.** An ordinary lateral needs no restriction of its own while it stays joined to a suspect trunk that has a controller. A report of that trunk with no finding makes it a suspect, as with no mark.

**Option that lost.** A found fault could end the restriction instead. That needs a logged reason for each restriction, since others must outlast the report.

**Cost.** None. The laterals of a part with no controller still need their own reports, or `--laterals`.

**Test.** `TestReportOfTheTrunkDecidesAboutItsLateralsAfterAMarkedOpen`.

# A fuse that was replaced during a radio outage stranded its zone

**Found by** a tester (a model), in 2 of 2 runs on real processes, and in long simulated storms.

**How it showed.** A fuse blew, was replaced and was reported repaired while its feeder's radios were down. At the next trip, its zone needed a line test that no switch had.

**Cause.** The incident was dated by the arrival of its fault current, so the repair report seemed to precede it.

**Fix.** The passage is dated forward from each earlier anchor of the cabinet's clock, as the judge dates a trunk's losses. A repair report now anchors the clocks of its whole zone, so hours of drift do not void that.

**Rejected.** Subtracting the passage's age from its arrival. Log time stands still while no replica runs, so that dates a fault of the downtime before a report that preceded it.

**Cost.** One anchor for each controller of the zone in the report's entry.

**Tests.** `TestRepairReportCountsForAPassageThatIsReportedAfterIt`, and `TestRepairReportClearsNoPassageOfALaterDowntime` for the rejected design.

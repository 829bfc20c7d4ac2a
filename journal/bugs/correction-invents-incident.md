# A corrected outage got a new incident

Found by a tester (a model) on real processes. The report counted two incidents for one fault, and the moved row lost its fault and its avoided minutes.

**Cause.** A live segment's record had no incident. The leader remembered only each feeder's last outage, and nothing after a failover.

**Fix.** The record keeps `previous_incident`, which the replacement of that outage takes. In the report, it also inherits the fault of the outage that it replaces.

**Cost.** One field. If several ended outages of one segment are corrected at once, only the last is sure to keep its incident.

**Tests.** `TestCorrectedOutageKeepsItsIncident` and `TestCorrectionOfASplitSegmentChangesNoTotal` in `internal/history`.

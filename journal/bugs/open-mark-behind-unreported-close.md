# A fault after an unreported close counts as clear behind an open mark

Found by `fuzz`, with seed 300097742. A substation's controllers pause while a breaker closes. A second fault trips a recloser, and a crew's open between the two is marked.
Until the first report arrives, 0.6 s after the mark, the faulted segment keeps the clear verdict of its first outage. No close was commanded onto it.

**Cause.** An open mark implies a loss of voltage that no switch has reported, unless another loss explains why the segment is dead. `findSightedCut` accepted the first outage as that explanation, although the breaker's close may have ended it before the mark.

**Fix.** An outage explains nothing if a supply from the other side, reported or in doubt, may have begun after the end of the segment's records and before the mark (`mayHaveEndedBeforeMark`).

**Test.** The regression case of this name.

**Cost.** Segments behind such a mark may need a line test until one of their controllers reports.

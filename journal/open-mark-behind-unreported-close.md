# A fault after an unreported close counts as clear behind an open mark (open)

Found by `fuzz`, with seed 300097742. A substation's controllers pause while a breaker closes. A second fault trips a recloser, and a crew's open between the two is marked.
Until the first report arrives, 0.6 s after the mark, the faulted segment keeps the clear verdict of its first outage. No close was commanded onto it.

**Open.** The estimate assumes no fault during a supply that no switch has reported. No fix was tried. The regression case of this name is expected to fail.

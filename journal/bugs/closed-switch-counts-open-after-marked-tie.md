# A closed switch counts as open after a fault behind a marked tie

Found by `fuzz`, with seed 300110963. A crew closes a manual tie, and it is marked. A later fault is followed by a partition of the leader and an uplink outage. Admission then counts a closed switch of the supplying feeder as open.

**Cause.** The new leader could not order the breaker's trip after an outage behind the tie that had ended 17 s earlier. `findSimultaneous` took the first loss that may coincide, and so matched the two. The present outage behind the tie then had no cause, and `isOnlyCut` inferred the open of a silent recloser. The same match left the faulted segment only unproved.

**Fix.** Across a switch that counts as closed, an ongoing outage is not matched with an ended one if a later loss of that segment may coincide with it too (`hasLaterMatch`).

**Test.** The regression case of this name.

**Cost.** None is known.

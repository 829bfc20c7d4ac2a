# A closed switch counts as open after a fault behind a marked tie (open)

Found by `fuzz`, with seed 300110963. A crew closes a manual tie, and it is marked. A later fault is followed by a partition of the leader and an uplink outage. Admission then counts a closed switch of the supplying feeder as open.

**Open.** `isOnlyCut` infers the open of that silent recloser, although its breaker has reported the trip. Why it does is not traced, and no fix was tried. The regression case of this name is expected to fail.

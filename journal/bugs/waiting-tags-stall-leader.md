# Tags on silent feeders stalled every leader after a restart

Found by a tester (a model), with 1,000 tags on 500 silent feeders and a restart of a bare majority. Each turn took 3 to 6 s, and a fault elsewhere was not restored in 60 s.

**Cause.** After an unproved election every silent tie may be closed. Each tag therefore walked the whole silent region, and held each of its reclosers, every 100 ms and with no budget.

**Fix.** A search for a tag's reclosers passes at most 16 unverified ties, and a tag whose search ends there is not confirmed. A confirmed tag needs no more, since a lost close onto it had its own blocks first.
A turn confirms tags until its walks have visited 100,000 segments, and a tag is examined again after a twentieth of its wait so far, between 0.1 and 2 s.
A budget alone was rejected: each tag would still have entered the holders of every recloser, which makes the log quadratic.

**Cost.** A tag that has waited for 40 s or more is confirmed up to 2 s later. One that more than 16 unverified ties may reach waits for their radios.

**Test.** `TestTagInASilentRegionHasBoundedWork` in `internal/supervisor/execute/blocking`.

# A late report of another fault takes a blown fuse off the outages

Found by `fuzz --seed 910000148 --seeds 1 --ordinary --practices --with crews`. The times are those of the shrunk case.

1. At 4.3 s, `fuse2` blows in the zone of `f1-cb`, which reports the passage at 7.0 s.
2. The feeder's controllers pause from 7.4 to 14.8 s. At 8.0 s, a second fault further out sends current through `f1-cb` and `f1-s1`. An election follows.
3. At 11.4 s, the leader opens a lateral incident. The silent recloser `f1-s2` is among its candidates.
4. At 15.1 s, `f1-s2` reports. `removeCandidate` examines the passage again, finds it explained, and ends the incident. The lateral stays dead and unlisted.

**Cause.** `countExplanations` counts each exit that is not provably apart from the passage. `f1-s1` has answered no poll since its pause, so the age of its status is bounded only by 3.78 s.
Its first exit followed the passage by 3.77 s, so the two cannot be ordered. The later entries of `f1-cb`, to which that exit belongs, are logged 25 ms afterwards. An incident that has ended is not examined again.

**Fix.** `RevisePassage` counts together all passages of the entry that may share an exit or a trip. It first waits, with polls, until the entry and the switches beyond it have reported that whole time.

**Failed attempt.** With a wait for the entry alone, the case still failed under 1 of 101 seeds, as before. The record of `f1-s1` ended too early, so the zone extended beyond it, and both its exits and the trips of `f1-s2` counted.

**Cost.** The wait is not logged. After an election during it, or while one of those controllers stays silent, the healthy fuses stay listed as `possible_trip` until a patrol.

**Tests.** The case `late-exits-unlist-blown-fuse`, whose seed 42 fails without the fix, and `TestRevisionAwaitsTheEntryOfAnUndatedExit`.

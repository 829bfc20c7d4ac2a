# A second blown fuse hid the first

Found by a tester (a model) on real processes. Two fuses of one segment blew 1 to 4 s apart. The first one's lateral, which had no sensor, counted as live.

**Cause.** An inferred trip explained every passage before its sighting.

**Fix.** It explains none that a sensor behind it stayed live through.

**Cost.** None measured.

**Test.** `TestSecondFuseTripKeepsTheFirstListed` in `internal/supervisor/execute`.

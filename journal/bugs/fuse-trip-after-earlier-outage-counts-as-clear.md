# A crew was advised to replace a fuse onto its fault

Found by `TestRandomCrewSequences`. A lateral with no sensor lost its feeder, and a crew supplied it from a backup. A fault then blew its fuse. The trip was inferred, but the lateral counted as clear, and closing the fuse passed the check.

**Cause.** The estimator derives a loss from an inferred trip only if no earlier loss explains the missing supply. The first outage did, since nothing had measured its end.

**Fix.** The entry that infers a trip from fault current also logs the unsensed segments of its zone as suspects, unless a sensor in the zone may have had supply, or a repair report provably followed the current.

**Cost.** None known.

**Test.** The "fuse trip" cases of `TestCrewRegressions` in `internal/supervisor/execute`.

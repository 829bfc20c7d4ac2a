# A fuse that was pulled during another feeder's fault held nothing

Found by `fenmark fuzz`, in 1 of 4,000 seeds that all drew a switching procedure. A crew opened a fuse 35 ms after a trip on another feeder of the source. Automation cut the dead section,
and energized its far part after the crew had closed the fuse again, with no release.

**Cause.** Any sag at the loss counted as a trip of the fuse, although a fault sags the whole source.

**First fix.** The sag was discounted if every nearby indicator worked and another fault had been reported. It still counted as a trip beside a silent controller or an indicator marked bad,
before the reports had arrived, on a backup's source, and for a fault on a branch of the same feeder. A blown fuse whose nearest indicator missed was held.

**Fix.** The burden of proof is reversed. Where a switch with no controller may have cut the supply, a sag shows a trip only in two cases:

- An indicator on the supply path flagged more currents than the branches of that path explain.
- Every other breaker of the actual source has recorded that time, no switch off the path flagged current, and the path's controllers in contact have reported.

Otherwise the outage is `unproved`, or held once both sides have reported. Dropped events prove neither case, so compaction ends no wait.

**Cost.** Restoration behind a blown fuse waits for the supply side's reports. If no indicator on the path reports the current, and another feeder of the source has a silent breaker or a simultaneous fault, it waits for a release.

**Limit.** A pull is indistinguishable from a trip if a fuse with no sensor behind it blows at that instant, behind the same indicator or with none in contact. An open mark then holds the segments.

**Tests.** `pulledfuses_test.go` in `internal/supervisor/execute`, and the three `fuse-pulled-*` cases in `internal/check/fuzz`.

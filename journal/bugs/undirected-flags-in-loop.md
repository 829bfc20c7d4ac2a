# The auditor gave undirected flags a direction in a loop

Found by `fenmark fuzz --ordinary --practices`: 5 of 43 failures in 1,500 seeds. This is an error of the check, and the product is unchanged.

**How it showed.** A crew closed a tie, and one fault tripped both ends of the loop. A healthy segment that only undirected indicators divide from the fault stayed dead, and counted as stranded.

**Cause.** Every switch between the two trips flags passage, wherever between them the fault lies. So the readings are the same for a fault in that segment.
The auditor knew this for "shown", but its zones took each flag's direction from the true fault.

**Fix.** Such an indicator divides no zones if no sensor orders the two trips, and exactly one of them passed it. The segment is then blocked, as in the zone of any fault. No safety check reads this.

**Tests.** `TestUndirectedIndicatorJoinsZonesOnlyInALoopThatTripsAtBothEnds` in `internal/check/audit`, where a directional indicator, ordered trips and a segment beyond the next directional one still count. `TestRegressions/undirected-flags-in-loop`.

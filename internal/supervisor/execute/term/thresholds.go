package term

import "time"

// Thresholds overrides the sizes from which the leader takes the paths for a large load. A field that is 0 keeps its
// default. The fuzzer lowers them, since its networks are too small to reach the defaults.
type Thresholds struct {
	// MaxUrgentCount is the number of controllers with new events from which reports are deferred by region.
	MaxUrgentCount int
	// MaxSegmentsPerRound ends a round of planning.
	MaxSegmentsPerRound int
	// BacklogSeedCount due segments begin a backlog of planning, which counts as an overload after OverloadTime.
	BacklogSeedCount int
	OverloadTime     time.Duration
	// MinPlansPerWave is the number of due plans from which workers check their closes.
	MinPlansPerWave int
	// VerifiesCloseChecks has the leader repeat each such check when it uses it, and panic if the results differ.
	VerifiesCloseChecks bool
}

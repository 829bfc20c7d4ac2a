package supervisor

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
)

// projectionLifetime is how long a view reuses the load flow of a source, while the feeders that it shows have not
// changed. The forecast's steps, cold load, the source's voltage and load behind a tie change without that.
const projectionLifetime = 4 * time.Second

// projectedLoads is a result of Leader.ProjectLoads, as of a sequence number of the tracker.
type projectedLoads struct {
	sequence  uint64
	expiresAt time.Duration
	loads     []powerflow.FeederLoad
	err       error
}

// projectLoads is Leader.ProjectLoads for a view of shownFeeders, of which each console asks for several a second.
func (s *Supervisor) projectLoads(
	now time.Duration, source grid.SourceIndex, shownFeeders []grid.FeederIndex,
) ([]powerflow.FeederLoad, error) {
	cached, feeders := s.projections[source], s.Committed.Model.Sources[source].Feeders
	hasChanged := func(feeder grid.FeederIndex) bool { return s.tracker.HasChanged(feeder, cached.sequence) }
	if now >= cached.expiresAt || slices.ContainsFunc(shownFeeders, hasChanged) {
		loads, err := s.Leader.ProjectLoads(source)
		cached = projectedLoads{s.tracker.GetSequence(), now + projectionLifetime, slices.Clone(loads), err}
		s.projections[source] = cached
		s.ReadCost += projectionCostPerFeeder * len(feeders)
	}
	return cached.loads, cached.err
}

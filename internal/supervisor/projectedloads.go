package supervisor

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
)

// projectionLifetime is how long a view reuses the load flow of a source whose feeders have not changed. The forecast's
// steps, cold load and load that a tie has brought from another source change without that.
const projectionLifetime = 2 * time.Second

// projectedLoads is a result of Leader.ProjectLoads, as of a sequence number of the tracker.
type projectedLoads struct {
	sequence  uint64
	expiresAt time.Duration
	loads     []powerflow.FeederLoad
	err       error
}

// projectLoads is Leader.ProjectLoads for a view, of which each console asks for several a second.
func (s *Supervisor) projectLoads(now time.Duration, source grid.SourceIndex) ([]powerflow.FeederLoad, error) {
	cached, feeders := s.projections[source], s.Committed.Model.Sources[source].Feeders
	hasChanged := func(feeder grid.FeederIndex) bool { return s.tracker.HasChanged(feeder, cached.sequence) }
	if now >= cached.expiresAt || slices.ContainsFunc(feeders, hasChanged) {
		loads, err := s.Leader.ProjectLoads(source)
		cached = projectedLoads{s.tracker.GetSequence(), now + projectionLifetime, slices.Clone(loads), err}
		s.projections[source] = cached
		s.ReadCost += projectionCostPerFeeder * len(feeders)
	}
	return cached.loads, cached.err
}

package plan

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/limits"
)

// evaluator memoizes load flows for the duration of one plan. The search visits
// many combinations of few trees, so most of its checks are table lookups.
type evaluator struct {
	checker     *limits.Checker
	indexByHash map[uint64]int32
	assessments []limits.Assessment
}

// verdict summarizes the limits that one feeder's load affects.
type verdict struct {
	isFeasible bool
	// isSourceWide reports that load on the source's other feeders contributes to the violation.
	isSourceWide bool
	// isUtilityWide reports that every pickup does. It implies isSourceWide.
	isUtilityWide bool
	segment       grid.SegmentIndex // where the violation is
	margin        float64
}

func (e *evaluator) resetEvaluator() {
	clear(e.indexByHash)
	e.assessments = e.assessments[:0]
}

// getAssessment returns the index of the assessment with the given hash, and computes it if it is new.
func (p *Planner) getAssessment(hash uint64, feeder grid.FeederIndex, assess func(*limits.Checker, limits.State, grid.FeederIndex, float64) limits.Assessment) int32 {
	index, exists := p.indexByHash[hash]
	p.work += 2
	if !exists {
		index = int32(len(p.assessments))
		p.assessments = append(p.assessments, assess(p.checker, &p.network, feeder, p.options.PeakScale))
		p.indexByHash[hash] = index
		p.work += p.assessments[index].Work
	}
	return index
}

// assessFeeder returns the load flow of one feeder alone. The result is valid until the next load flow.
func (p *Planner) assessFeeder(feeder grid.FeederIndex) *limits.Assessment {
	f := p.getFeeder(feeder)
	if f.assessedHash != f.hash {
		f.assessedHash, f.assessment = f.hash, p.getAssessment(f.hash, feeder, (*limits.Checker).AssessFeeder)
	}
	return &p.assessments[f.assessment]
}

// evaluateLimits is limits.Checker.Check for the state under consideration.
func (p *Planner) evaluateLimits(feeder grid.FeederIndex) verdict {
	sourceIndex := p.model.Feeders[feeder].Source
	source := &p.model.Sources[sourceIndex]
	if p.getHeadroom(feeder) < 0 {
		return verdict{segment: p.findChild(p.model.Feeders[feeder].Breaker)}
	}
	if p.checker.IsCoupled(sourceIndex) {
		return p.evaluateIsland(feeder)
	}
	own := p.assessFeeder(feeder)
	if own.Violation.Kind != 0 {
		return verdict{segment: own.Violation.Segment}
	}
	margin := own.Margin
	if !p.checker.HasSharedLimits(sourceIndex) {
		return verdict{isFeasible: true, margin: margin}
	}
	var demand limits.Demand
	for _, sibling := range source.Feeders {
		a := p.assessFeeder(sibling)
		if a.Violation.Kind != 0 { // Its Demand is incomplete.
			return p.evaluateIsland(feeder)
		}
		demand.Add(&a.Demand)
	}
	p.work += len(source.Feeders)
	loading := p.checker.ComputeSourceKVA(&p.network, sourceIndex, demand) / source.RatingKVA
	switch {
	case loading < 1-limits.CoarseError:
		return verdict{isFeasible: true, margin: min(margin, 1-loading)}
	// Forward and reverse flow peak at different scales and opens, so with both, loading is only an upper bound.
	case loading < 1+limits.CoarseError || demand.ReverseKW+demand.ReverseKVAR > 0 ||
		p.checker.IsSourceExcepted(sourceIndex, p.options.PeakScale):
		return p.evaluateIsland(feeder)
	default:
		return verdict{isSourceWide: true, segment: source.Segment}
	}
}

// evaluateIsland checks a feeder with one load flow of its whole source.
func (p *Planner) evaluateIsland(feeder grid.FeederIndex) verdict {
	source := p.model.Feeders[feeder].Source
	hash := hashKey(islandKey, int32(feeder))
	for _, sibling := range p.model.Sources[source].Feeders {
		// The multiplier keeps a segment's key distinct on each feeder.
		hash += p.getFeeder(sibling).hash * (hashKey(islandKey, int32(sibling)) | 1)
	}
	index := p.getAssessment(hash, feeder, (*limits.Checker).AssessIsland)
	a := &p.assessments[index]
	return verdict{isFeasible: a.Violation.Kind == 0, isSourceWide: true, segment: a.Violation.Segment, margin: a.Margin}
}

package plan

import (
	"fmt"
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// Allowances limits the customers' load, at its LoadScale, that a plan may leave connected.
type Allowances struct {
	// GetKW returns the allowance of a source or, with grid.None, of the whole utility. It may be +Inf.
	GetKW func(grid.SourceIndex) float64
	// UtilityKW is the load of the whole utility before the plan.
	UtilityKW float64
	// IsReserved holds the dead segments that UtilityKW counts.
	IsReserved map[grid.SegmentIndex]bool
}

// allowanceExcess is an allowance that the state under consideration breaks.
type allowanceExcess struct {
	// source is grid.None for the whole utility.
	source        grid.SourceIndex
	kw, allowedKW float64
}

// convertToWatts rounds up, so that a plan which fits passes admission. Sums of the results are exact.
func convertToWatts(kw float64) int64 { return int64(math.Ceil(1000 * max(0, kw))) }

// addWatts follows the energizing of s, or with a sign of -1, its de-energizing.
func (n *network) addWatts(s *segmentState, sign int64) {
	if n.feeders[s.feeder].watts += sign * s.watts; s.isDead && !s.isReserved {
		n.restoredWatts += sign * s.watts
	}
}

// findAllowanceExcess checks the allowances that the load of feeder counts against.
func (p *Planner) findAllowanceExcess(feeder grid.FeederIndex) (excess allowanceExcess, isFound bool) {
	allowances, source := p.options.Allowances, p.model.Feeders[feeder].Source
	if allowances == nil {
		return excess, false
	}
	if allowedKW := allowances.GetKW(source); !math.IsInf(allowedKW, 1) {
		watts := p.getSegment(p.model.Sources[source].Segment).watts
		for _, sibling := range p.model.Sources[source].Feeders {
			watts += p.getFeeder(sibling).watts
		}
		if kw := float64(watts) / 1000; kw > allowedKW {
			return allowanceExcess{source, kw, allowedKW}, true
		}
	}
	excess = allowanceExcess{
		grid.None,
		allowances.UtilityKW + float64(p.restoredWatts)/1000,
		allowances.GetKW(grid.None),
	}
	return excess, excess.kw > excess.allowedKW
}

// evaluateFeeder is the verdict of admission on the limits and the allowances that the load of feeder affects.
func (p *Planner) evaluateFeeder(feeder grid.FeederIndex) verdict {
	if excess, isFound := p.findAllowanceExcess(feeder); isFound { // This needs no load flow.
		p.work += 2
		bus := p.model.Sources[p.model.Feeders[feeder].Source].Segment
		return verdict{isSourceWide: true, isUtilityWide: excess.source == grid.None, segment: bus}
	}
	return p.evaluateLimits(feeder)
}

// listPickupFeeders returns the feeders that supply segments of the active regions, and loaded.
func (p *Planner) listPickupFeeders(loaded grid.FeederIndex) []grid.FeederIndex {
	feeders := []grid.FeederIndex{loaded}
	for _, index := range p.active {
		if feeder := p.segments.get(index).feeder; feeder != grid.None && !slices.Contains(feeders, feeder) {
			feeders = append(feeders, feeder)
		}
	}
	return feeders
}

func (p *Planner) describeExcess(excess allowanceExcess) string {
	supplier := "the utility"
	if excess.source != grid.None {
		supplier = "source " + p.model.Sources[excess.source].ID
	}
	return fmt.Sprintf("%s would supply %.0f kW, above its allowance of %.0f kW", supplier, excess.kw, excess.allowedKW)
}

package repair

import (
	"math"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

// getKW returns the load of segment as an allowance counts it. It notes no read.
func (p *projection) getKW(segment grid.SegmentIndex) float64 {
	return max(0, p.model.Segments[segment].KW) * max(p.state.LoadScale, p.state.MeasuredScales[segment]) *
		max(1, p.state.ColdFactors[segment])
}

// getUtilityHeadroomKW returns the load that the utility's allowance lets a plan for outage add. It is +Inf if all of
// outage fits, and at least -1, so that a change elsewhere seldom outdates a cached plan.
func (p *projection) getUtilityHeadroomKW(outage []grid.SegmentIndex) float64 {
	allowedKW, isSet := p.state.AllowancesKW[grid.None]
	if !isSet {
		return math.Inf(1)
	}
	var outageKW float64
	for _, segment := range outage {
		outageKW += p.getKW(segment)
	}
	if p.liveKW+outageKW <= allowedKW {
		return math.Inf(1)
	}
	return max(-1, allowedKW-p.liveKW)
}

// buildAllowances returns the allowances for a plan for outage, or nil.
func (p *projection) buildAllowances(outage []grid.SegmentIndex) *plan.Allowances {
	if len(p.state.AllowancesKW) == 0 {
		return nil
	}
	headroomKW := p.getUtilityHeadroomKW(outage)
	return &plan.Allowances{GetKW: func(source grid.SourceIndex) float64 {
		if source == grid.None {
			return headroomKW
		}
		p.noteSegment(p.model.Sources[source].Segment)
		if kw, isSet := p.state.AllowancesKW[source]; isSet {
			return kw
		}
		return math.Inf(1)
	}}
}

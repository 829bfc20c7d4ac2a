package feeders

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/limits"
)

// A source's rating makes each check of one feeder a load flow of all of them. Most are far from every limit, which
// the feeder's own load flow and the stored demands of the others show. Each of those has its own review after a
// change.

// minScreeningMargin is the least margin that shows a limit to be kept with no exact solution and no exception.
const minScreeningMargin = 2 * limits.CoarseError

// isFarFromLimits reports that neither view nor s, which bounds its load, breaks a limit of feeder or of its source.
// If it returns false, they may or may not.
func (r *Reviewer) isFarFromLimits(view presentView, s limits.State, feeder grid.FeederIndex) bool {
	source := r.Model.Feeders[feeder].Source
	if r.Limits.IsCoupled(source) {
		return false
	}
	var total limits.Demand
	r.measurements[feeder].hasDemand = false
	for _, other := range r.listSharingFeeders(feeder) {
		m := &r.measurements[other]
		if !m.hasDemand {
			assessment := r.Limits.AssessFeeder(s, other, view.PeakScale)
			m.demand, m.hasDemand = assessment.Demand, assessment.Violation.Kind == 0
			if other == feeder && assessment.Margin < minScreeningMargin {
				return false
			}
		}
		if !m.hasDemand || r.Draft.Feeder(other).Overload != nil {
			return false
		}
		total.Add(&m.demand)
	}
	return r.Limits.ComputeSourceKVA(s, source, total) < (1-minScreeningMargin)*r.Model.Sources[source].RatingKVA &&
		len(r.Limits.ListViolations(singleFeederView{view, feeder}, feeder)) == 0 // A margin omits the maximum voltage.
}

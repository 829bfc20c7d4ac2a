// Package repair ranks open faults by the weight that their repair would let the
// planner restore. A ranking depends only on the arguments of RankFaults.
package repair

import (
	"cmp"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

// State is the network's state. A segment is dead unless closed switches join it to a source.
type State struct {
	// Faults holds the suspect segments of each fault that needs a crew, oldest first.
	Faults               [][]grid.SegmentIndex
	IsClosed, IsOperable func(grid.SwitchIndex) bool
	IsTagged             func(grid.SegmentIndex) bool
	// LoadScale multiplies every load, unless the segment has a higher one in MeasuredScales. 0 selects 1.
	LoadScale      float64
	MeasuredScales map[grid.SegmentIndex]float64
	// ColdFactors holds the cold load of each segment that has one; for a dead segment, that of a pickup now.
	// TransferColdFactor is that of a live segment after a transfer.
	ColdFactors        map[grid.SegmentIndex]float64
	TransferColdFactor float64
	// NeedsLineTest holds the dead segments that only a close with a line test may energize.
	NeedsLineTest map[grid.SegmentIndex]bool
}

// Entry is one fault of a ranking.
type Entry struct {
	// Fault indexes State.Faults. Partner is a second fault whose repair the gain needs too, or grid.None.
	Fault, Partner int
	// Weight, KW and Customers are what the repair reconnects once those ranked before
	// it are done, the faulted segments included. Both entries of a pair hold the pair's total.
	Weight, KW float64
	Customers  int
}

// Ranker ranks faults on one model. It is not safe for concurrent use.
type Ranker struct {
	model   *grid.Model
	planner *plan.Planner
}

// NewRanker returns a Ranker for model.
func NewRanker(model *grid.Model) *Ranker {
	return &Ranker{model: model, planner: plan.NewPlanner(model)}
}

// RankFaults returns one Entry for each fault, best first. It repeatedly selects the fault, or
// the pair of faults, that restores the most weight per repair. Ties go to the older fault.
func (r *Ranker) RankFaults(state State) []Entry {
	p := newProjection(r, state)
	var areas []*area
	for _, faults := range p.groupFaults() {
		a := &area{projection: p, faults: faults, gains: map[candidateKey]float64{}}
		a.applyPendingRestoration()
		a.selectCandidate()
		areas = append(areas, a)
	}
	entries := make([]Entry, 0, len(state.Faults))
	for len(areas) > 0 {
		next := slices.MinFunc(areas, func(a, b *area) int { return compareCandidates(a.best, b.best) })
		// A repair since the gain was cached may have taken the room on a shared backup.
		result := next.planCandidate(&next.best)
		if result.RestoredWeight < next.best.gain {
			next.selectCandidate()
			continue
		}
		applied, affected := next.applyCandidate(result)
		entries = append(entries, applied...)
		areas = slices.DeleteFunc(areas, func(a *area) bool { return len(a.faults) == 0 })
		for _, a := range areas {
			if a == next || a.containsAny(affected) {
				a.discardLimitedGains()
				a.selectCandidate()
			}
		}
	}
	return entries
}

// compareCandidates orders the better candidate first, and a single fault before an equal pair.
func compareCandidates(a, b candidate) int {
	return cmp.Or(cmp.Compare(b.getRate(), a.getRate()), cmp.Compare(a.partner, b.partner), cmp.Compare(a.fault, b.fault))
}

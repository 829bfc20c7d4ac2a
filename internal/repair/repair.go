// Package repair ranks open faults by the weight that their repair would let the
// planner restore. A ranking depends only on the arguments of RankFaults.
package repair

import (
	"cmp"
	"container/heap"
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
	// RecloseFactor is the cold load for which the segments behind each reclosing switch need room. 0 selects 1.
	RecloseFactor float64
	// NeedsLineTest holds the dead segments that only a close with a line test may energize.
	NeedsLineTest map[grid.SegmentIndex]bool
	// RestrictedFeeders holds the feeders that are not in automatic mode. Only a return to normal moves their live load.
	RestrictedFeeders map[grid.FeederIndex]bool
	// AllowancesKW holds the load allowances by source, and that of the whole utility under grid.None.
	AllowancesKW map[grid.SourceIndex]float64
	// Unobstructed, if not nil, is this state without the obstacles that can end before a repair does.
	// It decides the order, and this state the figures.
	Unobstructed *State
}

// Entry is one fault of a ranking.
type Entry struct {
	// Fault indexes State.Faults. Partner is a second fault whose repair the gain needs too, or grid.None.
	Fault, Partner int
	// Weight, KW and Customers are what the repair reconnects once those ranked before
	// it are done, the faulted segments included. Both entries of a pair hold the pair's total.
	Weight, KW float64
	Customers  int
	// Unrestored lists the segments behind this fault that stay dead after every repair, and Pending those that need none.
	Unrestored, Pending []grid.SegmentIndex
}

// Ranker ranks faults on one model. It is not safe for concurrent use.
type Ranker struct {
	model   *grid.Model
	planner *plan.Planner
	planCache
}

// NewRanker returns a Ranker for model.
func NewRanker(model *grid.Model) *Ranker {
	return &Ranker{model: model, planner: plan.NewPlanner(model), planCache: newPlanCache(model)}
}

// RankFaults returns one Entry for each fault, best first. It repeatedly selects the fault, or
// the pair of faults, that restores the most weight per repair. Ties go to the older fault.
func (r *Ranker) RankFaults(state State) []Entry {
	r.previous, r.current = r.current, make(map[uint64][]*cachedPlan, len(r.current))
	p := newProjection(r, *cmp.Or(state.Unobstructed, &state))
	entries := orderFaults(p.createAreas())
	if state.Unobstructed != nil {
		p = newProjection(r, state)
		p.createAreas()
		p.evaluateOrder(entries)
	}
	p.assignWaiting(entries)
	return entries
}

// createAreas returns the areas, after it has restored what needs no repair.
func (p *projection) createAreas() (areas []*area) {
	p.initiallyLive = slices.Clone(p.live)
	for _, faults := range p.groupFaults() {
		a := &area{projection: p, faults: faults, gains: map[candidateKey]float64{}}
		a.applyPendingRestoration()
		areas = append(areas, a)
	}
	p.liveBeforeRepairs = slices.Clone(p.live)
	return areas
}

// areaHeap orders the areas that have unranked faults by their best candidate. It implements heap.Interface.
type areaHeap []*area

func (h areaHeap) Len() int           { return len(h) }
func (h areaHeap) Less(i, j int) bool { return compareCandidates(h[i].best, h[j].best) < 0 }

func (h areaHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *areaHeap) Push(a any) {
	a.(*area).heapIndex, *h = len(*h), append(*h, a.(*area))
}

func (h *areaHeap) Pop() (last any) {
	last, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]
	return last
}

func orderFaults(areas []*area) (entries []Entry) {
	queue, areasBySegment := &areaHeap{}, map[grid.SegmentIndex][]*area{}
	for _, a := range areas {
		a.selectCandidate()
		heap.Push(queue, a)
		for segment := range a.partOf {
			areasBySegment[segment] = append(areasBySegment[segment], a)
		}
	}
	for queue.Len() > 0 {
		next := (*queue)[0]
		// A repair since the gain was cached may have taken the room on a shared backup.
		result := next.planCandidate(&next.best)
		if result.RestoredWeight < next.best.gain {
			next.selectCandidate()
			heap.Fix(queue, 0)
			continue
		}
		applied, affected := next.applyCandidate(result)
		if entries = append(entries, applied...); len(next.faults) == 0 {
			heap.Pop(queue)
		}
		outdated := []*area{next}
		for _, segment := range affected {
			for _, a := range areasBySegment[segment] {
				if _, isMember := a.partOf[segment]; isMember && !slices.Contains(outdated, a) {
					outdated = append(outdated, a)
				}
			}
		}
		for _, a := range outdated {
			if len(a.faults) > 0 {
				a.discardLimitedGains()
				a.selectCandidate()
				heap.Fix(queue, a.heapIndex)
			}
		}
	}
	return entries
}

// compareCandidates orders the better candidate first, and a single fault before an equal pair.
func compareCandidates(a, b candidate) int {
	return cmp.Or(cmp.Compare(b.getRate(), a.getRate()), cmp.Compare(a.partner, b.partner), cmp.Compare(a.fault, b.fault))
}

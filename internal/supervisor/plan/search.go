package plan

import (
	"cmp"
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// maxTransferCount is the most opens under load in the plan for one group of regions.
const maxTransferCount = 4

// solution is a trail of moves from the initial state, and its score.
type solution struct {
	moves []grid.SwitchIndex
	score
}

// searchState is the state of the branch-and-bound search.
type searchState struct {
	activeRegions []region
	active        []grid.SegmentIndex // the segments of activeRegions, by descending density
	// weightLimits holds an upper bound of the restorable weight of each region.
	weightLimits []int64

	best    solution
	hasBest bool
	// workDeadline is the value of network.work at which the search stops, once it has a solution.
	workDeadline int
	wasStopped   bool
	// transferLimit is the number of opens under load that the search may
	// make, and transfersLeft the number that the branch has not made.
	transferLimit, transfersLeft int
	// needsMoreTransfers reports that transfersLeft has excluded a branch.
	needsMoreTransfers bool

	queue []grid.SegmentIndex
	cuts  []cut // a stack, with one list for each active call of branchOnCuts
}

// activateRegions selects the regions that the search may energize.
func (p *Planner) activateRegions(regions []region) {
	for _, index := range p.active {
		p.segments[index].isActive = false
	}
	p.activeRegions, p.active = regions, p.active[:0]
	for _, r := range regions {
		p.active = append(p.active, r...)
	}
	for _, index := range p.active {
		p.segments[index].isActive = true
	}
	slices.SortStableFunc(p.active, func(a, b grid.SegmentIndex) int {
		return cmp.Compare(p.segments[b].getDensity(), p.segments[a].getDensity())
	})
}

// findBestSolution searches the active regions from the initial state, first
// with no transfer and then with more and more of them, within workBudget.
// Each seed, once extended, is a first solution.
func (p *Planner) findBestSolution(workBudget int, seeds [][]grid.SwitchIndex) solution {
	deadline := p.work + workBudget
	best, hasBest := solution{}, false
	for _, seed := range seeds {
		p.applyMoves(seed)
		p.pickUpRemainder()
		if _, ok := p.orderSteps(); !ok {
			p.undoMoves(len(seed))
		}
		if s := p.computeScore(); !hasBest || s.isBetter(&best.score) {
			best, hasBest = solution{slices.Clone(p.trail), s}, true
		}
		p.undoMoves(0)
	}
	p.best, p.hasBest = best, hasBest
	reachableWeight := p.computeBound().weight
	for transferCount := 0; ; transferCount++ {
		p.workDeadline, p.wasStopped = deadline, false
		p.transferLimit, p.transfersLeft, p.needsMoreTransfers = transferCount, transferCount, false
		p.searchBranch(grid.None)
		p.truncated = p.truncated || p.wasStopped
		isComplete := p.best.weight >= reachableWeight && p.best.interruption == 0
		if isComplete || p.wasStopped || !p.needsMoreTransfers || transferCount == maxTransferCount {
			return p.best
		}
	}
}

// pickUpRemainder extends the state under consideration until no single
// further segment can be energized without a transfer.
func (p *Planner) pickUpRemainder() {
	for {
		var fixed []grid.SwitchIndex
		for _, index := range p.active {
			if s := &p.segments[index]; s.isEnergized() {
				fixed = append(fixed, s.parent)
			}
		}
		p.setFixed(fixed, true)
		p.best, p.hasBest, p.workDeadline = solution{}, false, math.MinInt
		p.transferLimit, p.transfersLeft = 0, 0
		p.searchBranch(grid.None)
		p.setFixed(fixed, false)
		if p.best.segmentCount <= len(fixed) {
			return
		}
		p.applyMoves(p.best.moves[len(p.trail):])
	}
}

func (p *Planner) setFixed(switches []grid.SwitchIndex, isFixed bool) {
	for _, index := range switches {
		p.switches[index].isFixed = isFixed
	}
}

// shouldStop reports whether the search has a solution and no work left.
func (p *Planner) shouldStop() bool {
	p.wasStopped = p.hasBest && p.work > p.workDeadline
	return p.wasStopped
}

// searchBranch explores every plan that agrees with the fixed switches. The
// state is within limits, except perhaps on loaded, the feeder that last gained load.
//
// A state beyond a limit branches on which switch to open. Any other state
// branches on closing a switch between a live and a dead segment, or keeping it
// open. Limits are monotone, so for every feasible final state one sequence of
// these decisions makes only moves of that state and restores as much.
func (p *Planner) searchBranch(loaded grid.FeederIndex) {
	if p.shouldStop() {
		return
	}
	b := p.computeBound()
	if !b.isViable || (p.hasBest && b.compareBounded(&p.best.score) < 0) {
		return
	}
	if p.hasBest && p.transfersLeft == 0 && p.boundByCapacity(loaded) < p.best.weight {
		return
	}
	if loaded != grid.None {
		if v := p.evaluateFeeder(loaded); !v.isFeasible {
			p.branchOnCuts(loaded, v)
			return
		}
	}
	if b.frontier == grid.None {
		p.recordSolution()
		return
	}
	_, feeder := p.findDeadSide(b.frontier)
	p.switches[b.frontier].isFixed = true
	p.applyMove(b.frontier)
	p.searchBranch(feeder)
	p.undoMoves(len(p.trail) - 1)
	p.searchBranch(grid.None)
	p.switches[b.frontier].isFixed = false
}

// recordSolution keeps the state under consideration if it is the best so far and can be reached safely.
func (p *Planner) recordSolution() {
	s := p.computeScore()
	if p.hasBest && !s.isBetter(&p.best.score) {
		return
	}
	if p.transfersLeft < p.transferLimit {
		if _, ok := p.orderSteps(); !ok {
			return
		}
	}
	p.best, p.hasBest = solution{append(p.best.moves[:0], p.trail...), s}, true
}

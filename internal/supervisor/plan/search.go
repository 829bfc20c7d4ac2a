package plan

import (
	"cmp"
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// maxTransferCount is the most opens under load for one group of regions.
const maxTransferCount = 4

// unlimitedCloses is the closeCount of the exact search.
const unlimitedCloses = math.MaxInt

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

	best solution
	// workDeadline is the value of network.work at which the search stops.
	workDeadline int
	wasStopped   bool
	// allowed bounds the search. closesLeft and transfersLeft are what the branch has not used of it.
	allowed                   neighborhood
	closesLeft, transfersLeft int
	// needsMoreTransfers reports that transfersLeft has excluded a branch.
	needsMoreTransfers bool

	queue []grid.SegmentIndex
	cuts  []cut // a stack, with one list for each active call of branchOnCuts
}

// activateRegions selects the regions that the search may energize.
func (p *Planner) activateRegions(regions []region) {
	for _, index := range p.active {
		p.segments.get(index).isActive = false
	}
	p.activeRegions, p.active = regions, p.active[:0]
	for _, r := range regions {
		p.active = append(p.active, r...)
	}
	for _, index := range p.active {
		p.segments.get(index).isActive = true
	}
	slices.SortStableFunc(p.active, func(a, b grid.SegmentIndex) int {
		return cmp.Compare(p.segments.get(b).getDensity(), p.segments.get(a).getDensity())
	})
}

// findBestPickup searches the active regions without transfers. The best of the
// seeds, once completed, is its first solution. wasStopped tells whether the result may be suboptimal.
func (p *Planner) findBestPickup(seeds [][]grid.SwitchIndex, deadline int) solution {
	best := solution{score: p.computeScore()}
	for _, seed := range seeds {
		if s := p.completeSolution(seed); s.isBetter(&best.score) {
			best = s
		}
	}
	everything := neighborhood{closeCount: unlimitedCloses}
	best = p.runSearch(best, everything, p.work+(deadline-p.work)/3)
	if p.wasStopped {
		best = p.improveSolution(p.completeSolution(best.moves), pickupNeighborhoods, deadline)
		best = p.runSearch(best, everything, deadline)
	}
	return best
}

// findBestTransfers improves a solution for the active regions with more and more transfers.
func (p *Planner) findBestTransfers(best solution, deadline int) solution {
	best = p.improveSolution(best, transferNeighborhoods, p.work+(deadline-p.work)*7/10)
	for transferCount := 1; transferCount <= maxTransferCount; transferCount++ {
		best = p.runSearch(best, neighborhood{unlimitedCloses, transferCount}, deadline)
		if p.wasStopped || !p.needsMoreTransfers {
			break
		}
	}
	return best
}

// runSearch returns the best of incumbent and the solutions within n of the
// state under consideration. It sets wasStopped and needsMoreTransfers.
func (p *Planner) runSearch(incumbent solution, n neighborhood, deadline int) solution {
	p.best = incumbent
	p.allowed, p.closesLeft, p.transfersLeft = n, n.closeCount, n.transferCount
	p.workDeadline, p.wasStopped, p.needsMoreTransfers = deadline, false, false
	p.searchBranch(grid.None)
	return p.best
}

func (p *Planner) setFixed(switches []grid.SwitchIndex, isFixed bool) {
	for _, index := range switches {
		p.switches.get(index).isFixed = isFixed
	}
}

// shouldStop reports whether the search has no work left.
func (p *Planner) shouldStop() bool {
	p.wasStopped = p.work > p.workDeadline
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
	if !b.isViable || b.compareBounded(&p.best.score) < 0 {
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
	p.switches.get(b.frontier).isFixed = true
	p.applyMove(b.frontier)
	p.closesLeft--
	p.searchBranch(feeder)
	p.closesLeft++
	p.undoMoves(len(p.trail) - 1)
	p.searchBranch(grid.None)
	p.switches.get(b.frontier).isFixed = false
}

// recordSolution keeps the state under consideration if it is the best so far and can be reached safely.
func (p *Planner) recordSolution() {
	s := p.computeScore()
	if !s.isBetter(&p.best.score) {
		return
	}
	moves, isOrdered := slices.Clone(p.getOwnMoves()), true
	if len(p.interrupted) > 0 {
		_, isOrdered = p.orderSteps()
		p.undoOwnMoves()
		p.applyMoves(moves)
	}
	if isOrdered {
		p.best = solution{moves, s}
	}
}

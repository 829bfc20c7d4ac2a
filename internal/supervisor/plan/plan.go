// Package plan computes switching sequences that restore dead segments.
//
// In order, a plan maximizes the restored weight, minimizes the live customers
// that it interrupts, and minimizes the switch operations. Among equal plans it
// prefers fewer consecutive closes, then fewer ties, then the largest margin. The
// search is exact until it reaches a deterministic work limit. Given Conditions, it
// then divides the restored segments among closes for the least expected time.
// docs/planner.md describes both. A plan depends only on the arguments of Plan.
package plan

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/limits"
)

// View is the state from which a plan starts. IsClosed gives projected
// positions, and a segment is supplied if closed switches join it to a source.
// For a dead segment, LoadScale is what it would draw if energized now.
type View interface {
	limits.State
	// CanOpen reports whether the switch can be opened while it is dead.
	CanOpen(grid.SwitchIndex) bool
	// CanOpenUnderLoad reports whether the switch can be opened to move live
	// load, and closed again if the pickup fails.
	CanOpenUnderLoad(grid.SwitchIndex) bool
	// CanClose reports whether the open switch can be closed.
	CanClose(grid.SwitchIndex) bool
	// CanEnergize is false for a dead segment that must stay dead, and for a
	// live segment that must not be interrupted.
	CanEnergize(grid.SegmentIndex) bool
	// InterruptedScale is the LoadScale of a live segment after a brief interruption.
	InterruptedScale(grid.SegmentIndex) float64
}

// DefaultWorkLimit bounds the search for one outage to a few milliseconds.
const DefaultWorkLimit = 200_000

// MaxJoinedSegments bounds the dead segments that ties join into one area, and so the time to plan or explain it.
const MaxJoinedSegments = 512

// Options controls one call of Plan.
type Options struct {
	// PeakScale is the forecast scale at which the normal state is evaluated.
	PeakScale float64
	// MoveLiveLoad permits transfers of live segments that make room on a backup.
	MoveLiveLoad bool
	// WorkLimit bounds the search for each independent outage, in visits of segments and
	// buses. 0 selects DefaultWorkLimit. A final greedy pickup is exempt from it.
	WorkLimit int
	// IsClosing, if not nil, reports a switch that the View has as closed, and whose line test may still fail.
	IsClosing func(grid.SwitchIndex) bool
	// CanResupply, if not nil, reports whether the close of a transfer may be that of this switch, if it supplies this segment.
	CanResupply func(grid.SwitchIndex, grid.SegmentIndex) bool
	// Conditions, if not nil, lets the plan spend operations on a shorter expected time, and restricts its closes.
	Conditions *Conditions
	// Allowances is nil if there is none.
	Allowances *Allowances
	// Explain fills Result.Unrestored.
	Explain bool
}

// Step is one switch operation.
type Step struct {
	Switch grid.SwitchIndex
	Close  bool
	// UnderLoad marks an open that interrupts live load. The next step is the
	// close that supplies that load again.
	UnderLoad bool
	// Dead marks a close with both sides dead.
	Dead bool
}

// Result is a plan. It shares no memory with the Planner.
type Result struct {
	// Steps is in an order in which every prefix is within limits: dead opens, then live transfers
	// (each preceded by any close of dead segments through which it is supplied), then dead closes,
	// then closes from the source outward. It has only the opens that a close needs. A switch moves
	// at most once, except that with Options.Conditions a dead switch may open and then close.
	Steps []Step
	// Prerequisites holds, for each step, the ascending indexes of the earlier steps that must
	// be done before it starts. Every order that respects them is within limits.
	Prerequisites [][]int
	// RestoredWeight, RestoredKW and RestoredCustomers cover the outage segments that the plan energizes.
	RestoredWeight, RestoredKW float64
	RestoredCustomers          int
	// UnrestoredKW covers the outage segments that may be energized and stay dead.
	UnrestoredKW float64
	// Unrestored has one entry for each outage segment that stays dead, if Options.Explain is set.
	Unrestored []Reason
	// Limited reports that a rating, the voltage limit or an allowance leaves a segment dead.
	Limited bool
	// Truncated reports that the search stopped at the work limit, so a better plan may exist.
	Truncated bool
	// Work is the amount of work done, in the unit of Options.WorkLimit.
	Work int
}

// Planner plans for one model and reuses its memory between calls. It is not
// safe for concurrent use, but Planners share only the model, so each goroutine can have one.
type Planner struct {
	network
	evaluator
	searchState
	forest    forest
	options   Options
	truncated bool
}

// NewPlanner returns a Planner for model. Its tables are allocated by the first call of Plan.
func NewPlanner(model *grid.Model) *Planner {
	sizePerKW, sizePerKVAR := chooseSizeFactors(model)
	return &Planner{
		network:   network{model: model, sizePerKW: sizePerKW, sizePerKVAR: sizePerKVAR},
		evaluator: evaluator{checker: limits.NewChecker(model), indexByHash: map[uint64]int32{}},
	}
}

// Plan returns the best plan for the dead segments in outage, considered
// jointly. It never energizes any other dead segment.
func (p *Planner) Plan(v View, outage []grid.SegmentIndex, o Options) Result {
	if o.WorkLimit <= 0 {
		o.WorkLimit = DefaultWorkLimit
	}
	if p.options, p.work, p.isReserved = o, 0, nil; o.Allowances != nil {
		p.isReserved = o.Allowances.IsReserved
	}
	p.resetEvaluator()
	steps := p.findSequence(v, outage)
	result := Result{Steps: slices.Concat(steps.opens, steps.transfers, steps.pickups)}
	result.Prerequisites = p.findPrerequisites(result.Steps)
	result.Truncated = p.truncated
	for _, index := range p.outage {
		segment := &p.model.Segments[index]
		if s := p.segments.get(index); s.isEnergized() {
			result.RestoredWeight += segment.Weight
			result.RestoredKW += segment.KW
			result.RestoredCustomers += segment.Customers
		} else if s.canEnergize {
			result.UnrestoredKW += segment.KW
		}
	}
	result.Limited = p.computeBound().frontier != grid.None
	if o.Explain {
		result.Unrestored = p.explainUnrestored()
	}
	result.Work = p.work
	p.view = nil
	return result
}

// findSequence searches again, with more restrictions each time, until Options.Conditions permits every close.
func (p *Planner) findSequence(v View, outage []grid.SegmentIndex) sequence {
	var forbidden restrictions
	for {
		steps := p.solveRegions(p.loadOutage(v, outage, forbidden))
		if p.options.Conditions == nil {
			return steps
		}
		switch added := p.chooseSections(&steps); {
		case len(steps.transfers) > 0 && p.transfersThroughSuspect():
			p.options.MoveLiveLoad = false
		case added == nil:
			return steps
		default:
			forbidden = restrictions{append(forbidden.segments, added.segments...), append(forbidden.switches, added.switches...)}
		}
	}
}

package plan

import (
	"cmp"
	"fmt"

	"fenmark.example/fenmark/internal/grid"
)

// The values of Reason.Cause.
const (
	// CauseExcluded means that the View forbids energizing the segment.
	CauseExcluded = "excluded"
	// CauseInseparable means that switches which cannot be opened join the
	// segment to one that must stay dead, or form a loop.
	CauseInseparable = "inseparable"
	// CauseUntestable means that the segment may hold a fault, and that each close which
	// could supply it has no line test or would repeat a failed one.
	CauseUntestable = "untestable"
	// CauseNoPath means that no operable switches lead to a live segment.
	CauseNoPath = "no_path"
	// CauseLimit means that every path would break a rating or the voltage limit.
	CauseLimit = "limit"
	// CauseAllowance means that some path keeps those limits, and would break a load allowance.
	CauseAllowance = "allowance"
)

const untestableDetail = "the segment or its supply path may hold a fault, and no new line test can reach it"

// Reason says why a segment stays dead.
type Reason struct {
	Segment grid.SegmentIndex
	Cause   string
	// Detail is a sentence; with CauseLimit it names the limit that binds.
	Detail string
	// RejectedTies has one "switch: why" entry for each switch that could have
	// supplied the segment, directly or through other dead segments.
	RejectedTies []string
	// MarkedSwitch is the id of a switch whose unproved open mark is the cause, or "". The planner sets none.
	MarkedSwitch string
}

// explainUnrestored returns a Reason for each outage segment that is dead in the final state.
func (p *Planner) explainUnrestored() []Reason {
	var reasons []Reason
	shared := map[grid.SegmentIndex]Reason{}
	for _, index := range p.outage {
		var reason Reason
		switch s := p.segments.get(index); {
		case s.isEnergized():
			continue
		case !s.canEnergize:
			reason = Reason{Cause: CauseExcluded, Detail: "the segment must not be energized"}
		case s.isForbidden:
			reason = Reason{Cause: CauseUntestable, Detail: untestableDetail}
		case s.class != candidateSegment:
			reason = Reason{Cause: CauseInseparable, Detail: "switches that cannot be opened join the segment to one that must stay dead, or form a loop"}
		default:
			if _, exists := shared[index]; !exists {
				p.explainComponent(index, shared)
			}
			reason = shared[index]
		}
		reason.Segment = index
		reasons = append(reasons, reason)
	}
	return reasons
}

// explainComponent stores one Reason for all dead candidates that switching could join to start. If several
// allowances bind, each segment's Detail names that of its normal source.
func (p *Planner) explainComponent(start grid.SegmentIndex, shared map[grid.SegmentIndex]Reason) {
	reason := Reason{Cause: CauseNoPath, Detail: "no operable switch leads to a live segment"}
	members := []grid.SegmentIndex{start}
	shared[start] = reason
	allowanceDetails := map[grid.SourceIndex]string{}
	for i := 0; i < len(members); i++ {
		for _, e := range p.segments.get(members[i]).edges {
			across, sw := p.getSegment(e.across), &p.model.Switches[e.index]
			isOperable := p.switches.get(e.index).isClosed || p.canMove(e.index)
			var why string
			switch {
			case across.class == candidateSegment && !across.isEnergized() && isOperable:
				if _, exists := shared[e.across]; !exists {
					shared[e.across], members = reason, append(members, e.across)
				}
				continue
			case !across.isEnergized() && !sw.NormallyOpen:
				continue
			case !across.isEnergized():
				why = "its other side has no usable supply"
			case p.switches.get(e.index).canMove == permissionNeedsTest:
				if why = "it has no line test"; reason.Cause == CauseNoPath {
					reason.Cause, reason.Detail = CauseUntestable, untestableDetail
				}
			case !isOperable:
				why = "it cannot be closed"
			default:
				var cause string
				if cause, why = p.explainPickup(e.index); reason.Cause != cause && reason.Cause != CauseAllowance {
					reason.Cause, reason.Detail = cause, why
				}
				if _, feeder := p.findDeadSide(e.index); cause == CauseAllowance {
					allowanceDetails[p.model.Feeders[feeder].Source] = why
				}
			}
			reason.RejectedTies = append(reason.RejectedTies, fmt.Sprintf("%s: %s", sw.ID, why))
		}
	}
	for _, index := range members {
		// A neighbour's raised allowance goes to its own load first, and its ties have little room.
		own := reason
		if feeder := p.model.Segments[index].Feeder; feeder != grid.None {
			own.Detail = cmp.Or(allowanceDetails[p.model.Feeders[feeder].Source], reason.Detail)
		}
		shared[index] = own
	}
}

// explainPickup returns the limit that the smallest pickup through a switch would break.
func (p *Planner) explainPickup(index grid.SwitchIndex) (cause, detail string) {
	child, feeder := p.findDeadSide(index)
	if feeder == grid.None {
		return CauseLimit, "it is not a feeder breaker"
	}
	defer p.undoMoves(len(p.trail))
	p.openAround(child, index)
	p.applyMove(index)
	if violation := p.checker.Check(&p.network, feeder, p.options.PeakScale); violation != nil {
		return CauseLimit, violation.String()
	}
	if excess, isFound := p.findAllowanceExcess(feeder); isFound {
		return CauseAllowance, p.describeExcess(excess)
	}
	return CauseLimit, "no order of the steps keeps every transfer within limits"
}

// Package supply tells whether a segment is live, dead or unknown. Every answer to an operator takes that from here.
//
// Segment.dead in the log is the leader's working assumption, which follows the recorded positions. This package says
// where the observations leave the other value possible. It decides no switching.
package supply

import (
	"slices"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/topology"
	"fenmark.example/fenmark/internal/zone"
)

// The values.
const (
	Live    = fenmarkv1.Supply_SUPPLY_LIVE
	Dead    = fenmarkv1.Supply_SUPPLY_DEAD
	Unknown = fenmarkv1.Supply_SUPPLY_UNKNOWN
)

// Doubt is why a supply is Unknown.
type Doubt uint8

// The doubts.
const (
	NoDoubt Doubt = iota
	// BehindCandidate: a switch on its supply path may have cleared a lateral incident.
	BehindCandidate
	// BehindOrder: an open switching order may have moved a switch of its zone. Or it counts as dead, and only such a
	// switch, or an unproved open mark, separates it from a source.
	BehindOrder
	// Contradicted: it counts as live, and the recorded positions join it to a segment that is sensed dead.
	Contradicted
	// Unobserved: every controller of its zone is silent, or one that joins it to a dead segment.
	Unobserved
	// JoinedToSource: it counts as dead, and the recorded positions join it to a source. No
	// controller of its own reports, or that source is lost and may return at any time.
	JoinedToSource
	// SourceLost: it is the own segment of a lost source, which no switch separates from it.
	SourceLost
)

// Answer is the supply of one segment.
type Answer struct {
	Supply fenmarkv1.Supply
	Doubt  Doubt
	// Switch is the nearest doubtful switch between the segment and the live part of its zone, or grid.None.
	Switch grid.SwitchIndex
}

// View answers for one state, which must not change while the View is in use. It examines each zone once.
type View struct {
	current  *state.State
	model    *grid.Model
	walker   *topology.Walker
	isSilent func(grid.SwitchIndex) bool
	answers  map[grid.SegmentIndex]Answer
}

// NewView returns a View. isSilent is called only for switches that have a controller.
func NewView(current *state.State, walker *topology.Walker, isSilent func(grid.SwitchIndex) bool) *View {
	return &View{current, current.Model, walker, isSilent, map[grid.SegmentIndex]Answer{}}
}

// GetSupply returns the supply of segment.
func (v *View) GetSupply(segment grid.SegmentIndex) Answer {
	if v.current.IsLostSourceSegment(segment) {
		return Answer{Unknown, SourceLost, grid.None}
	}
	if v.model.Segments[segment].Source != grid.None {
		return Answer{Live, NoDoubt, grid.None}
	}
	if _, isKnown := v.answers[segment]; !isKnown {
		v.examineZone(segment)
	}
	return v.answers[segment]
}

// IsSensed reports that a controller in contact senses the voltage of segment itself.
func (v *View) IsSensed(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(v.current.Laterals.ListOuterSwitches(v.model, segment), func(sw grid.SwitchIndex) bool {
		return v.model.Switches[sw].Remote && !v.isSilent(sw)
	})
}

func (v *View) isJoint(sw grid.SwitchIndex) bool {
	return !v.model.Switches[sw].Remote && v.current.IsClosed(sw)
}

func (v *View) examineZone(start grid.SegmentIndex) {
	z := zone.Find(v.model, v.current.IsClosed, start)
	sensed := slices.DeleteFunc(slices.Clone(z.Segments),
		func(segment grid.SegmentIndex) bool { return !v.IsSensed(segment) })
	common := NoDoubt
	if len(sensed) == 0 && len(z.Boundary)+len(z.InnerControllers) > 0 {
		common = Unobserved
	}
	isJoined := len(sensed) < len(z.Segments) && slices.ContainsFunc(z.Segments, v.current.IsDead) &&
		v.walker.FindSupplyPath(v.current.IsClosed, start) != nil
	mayReturn := v.current.HasLostSource() &&
		slices.ContainsFunc(v.walker.ListSupplySegments(v.current.IsClosed, start), v.current.IsLostSourceSegment)
	mayConduct := func(sw grid.SwitchIndex) bool { return v.current.IsClosed(sw) || v.current.MayBeClosedByHand(sw) }
	mayBeSuppliedByHand := (v.current.CountOrders() > 0 || v.current.HasUnprovedOpens()) &&
		len(sensed) < len(z.Segments) &&
		slices.ContainsFunc(z.Segments, v.current.IsDead) &&
		(slices.ContainsFunc(z.OpenJoints, v.current.IsUnsettled) || v.walker.FindSupplyPath(mayConduct, start) != nil)
	for _, segment := range z.Segments {
		answer := Answer{Doubt: common, Switch: grid.None}
		switch isDead := v.current.IsDead(segment); {
		case isDead && mayReturn:
			answer.Doubt = JoinedToSource
		case slices.Contains(sensed, segment):
		case isDead && isJoined:
			answer.Doubt = JoinedToSource
		case isDead && mayBeSuppliedByHand:
			answer.Doubt = BehindOrder
		}
		v.answers[segment] = answer
	}
	v.markContradicted(sensed)
	v.markBesideSilentOutage(&z, sensed)
	v.markBehindDoubtfulSwitches(&z)
	for _, segment := range z.Segments {
		answer := v.answers[segment]
		switch {
		case answer.Doubt != NoDoubt:
			answer.Supply = Unknown
		case v.current.IsDead(segment):
			answer.Supply = Dead
		default:
			answer.Supply = Live
		}
		v.answers[segment] = answer
	}
}

// markContradicted marks the unsensed segments around each sensed dead one that the recorded positions join to a
// source. A switch between them is open, and nothing shows which.
func (v *View) markContradicted(sensed []grid.SegmentIndex) {
	for _, dead := range sensed {
		if !v.current.IsDead(dead) {
			continue
		}
		reached := v.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
			return v.isJoint(sw) && !slices.Contains(sensed, far)
		}, dead)
		likeliest := v.findLikeliestOpen(dead)
		for _, segment := range reached.Segments {
			answer := v.answers[segment]
			if answer.Switch = likeliest; !v.current.IsDead(segment) {
				answer.Doubt = Contradicted
			}
			v.answers[segment] = answer
		}
	}
}

// markBesideSilentOutage marks the unsensed segments that a silent, closed switch joins to a dead one. That switch may
// have opened, or one on their own supply path.
func (v *View) markBesideSilentOutage(z *zone.Zone, sensed []grid.SegmentIndex) {
	for _, terminal := range z.Boundary {
		near := z.GetSegment(terminal)
		if slices.Contains(sensed, near) || !v.current.IsClosed(terminal.Switch) ||
			!v.current.IsDead(v.model.Switches[terminal.Switch].Across(near)) {
			continue
		}
		for _, segment := range v.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
			return v.isJoint(sw) && !slices.Contains(sensed, far)
		}, near).Segments {
			if answer := v.answers[segment]; answer.Doubt == NoDoubt && !v.current.IsDead(segment) {
				v.answers[segment] = Answer{Doubt: Unobserved, Switch: grid.None}
			}
		}
	}
}

// findLikeliestOpen returns the nearest fuse, or else the nearest manual switch, between
// a dead segment and the next controller on its recorded supply path, or grid.None.
func (v *View) findLikeliestOpen(dead grid.SegmentIndex) grid.SwitchIndex {
	likeliest := grid.SwitchIndex(grid.None)
	if !slices.ContainsFunc(v.current.Laterals.ListOuterSwitches(v.model, dead), v.isJoint) {
		return likeliest
	}
	for _, sw := range v.walker.FindSupplyPath(v.current.IsClosed, dead) {
		device := &v.model.Switches[sw]
		if device.Remote {
			break
		}
		if likeliest == grid.None || zone.IsFuse(device) && !zone.IsFuse(&v.model.Switches[likeliest]) {
			likeliest = sw
		}
		if slices.ContainsFunc(device.Segments[:],
			func(side grid.SegmentIndex) bool { return !v.current.IsDead(side) && v.IsSensed(side) }) {
			break
		}
	}
	return likeliest
}

// markBehindDoubtfulSwitches marks the unsensed segments that a candidate or an order's switch may cut off.
func (v *View) markBehindDoubtfulSwitches(z *zone.Zone) {
	for _, segment := range z.Segments {
		for _, incident := range v.current.ListIncidentsOfSegment(segment) {
			for _, candidate := range incident.Candidates {
				if !slices.Contains(candidate.Segments, int32(segment)) || candidate.State == state.CandidateOpened {
					continue
				}
				// A closed mark may precede its close, so no position unlists an unrepaired suspect.
				isAdjacent := slices.Contains(v.model.Switches[candidate.Switch].Segments[:], segment)
				if isAdjacent && state.AwaitsMark(candidate) || !v.current.IsRepairedSince(segment, incident) {
					v.markBehind(grid.SwitchIndex(candidate.Switch), segment, BehindCandidate)
				}
			}
		}
	}
	for _, joint := range z.Joints {
		isOtherClosed := func(sw grid.SwitchIndex) bool { return sw != joint && v.current.IsClosed(sw) }
		for _, side := range v.model.Switches[joint].Segments {
			doubt := NoDoubt
			if v.current.IsUnsettled(joint) {
				doubt = BehindOrder
			} else if v.current.MayHaveTripped(joint) && !v.current.IsDead(side) && v.answers[side].Doubt == NoDoubt {
				doubt = BehindCandidate // The supply may since have changed its direction.
			}
			if doubt != NoDoubt && !v.walker.WalkClosed(isOtherClosed, side).IsSupplied() {
				v.markBehind(joint, side, doubt)
			}
		}
	}
}

// markBehind marks start and the segments beyond it, as seen from doubtful, up to those that are sensed live.
func (v *View) markBehind(doubtful grid.SwitchIndex, start grid.SegmentIndex, doubt Doubt) {
	isSensedLive := func(segment grid.SegmentIndex) bool { return !v.current.IsDead(segment) && v.IsSensed(segment) }
	if isSensedLive(start) {
		return
	}
	behind := v.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return sw != doubtful && v.isJoint(sw) && !isSensedLive(far)
	}, start)
	for _, segment := range behind.Segments {
		answer := v.answers[segment]
		if segment == start || answer.Doubt != doubt {
			if answer.Switch = doubtful; !v.current.IsDead(segment) {
				answer.Doubt = doubt
			}
		}
		v.answers[segment] = answer
	}
}

// ListPossiblyDead returns, in ascending order, the segments of feeder that count as live and whose supply is Unknown.
func (v *View) ListPossiblyDead(feeder grid.FeederIndex) (segments []grid.SegmentIndex) {
	for _, segment := range v.model.Feeders[feeder].Segments {
		if v.mayCauseDoubt(segment) {
			v.GetSupply(segment)
		}
	}
	for _, segment := range v.model.Feeders[feeder].Segments {
		if v.answers[segment].Supply == Unknown && !v.current.IsDead(segment) {
			segments = append(segments, segment)
		}
	}
	slices.Sort(segments)
	return segments
}

// mayCauseDoubt holds for some segment, on each of its feeders, of every zone with an Unknown supply.
func (v *View) mayCauseDoubt(segment grid.SegmentIndex) bool {
	hasCandidates := v.current.CountCandidates() > 0
	return v.current.IsDead(segment) || hasCandidates && len(v.current.ListIncidentsOfSegment(segment)) > 0 ||
		slices.ContainsFunc(v.model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
			device := &v.model.Switches[sw]
			if device.Remote {
				return v.isSilent(sw)
			}
			return device.NormallyOpen && v.current.IsClosed(sw) || v.current.IsUnsettled(sw) ||
				hasCandidates && v.current.MayHaveTripped(sw)
		})
}

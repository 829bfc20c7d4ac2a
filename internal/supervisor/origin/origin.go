// Package origin tells what began an outage: a trip, a command, a lost source or a person. Automation restores no
// outage that a person may have begun.
package origin

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/position"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/indexmap"
)

// Origin is what the records show about the start of an outage.
type Origin uint8

// The origins.
const (
	// NoLoss: the records hold no loss of voltage.
	NoLoss Origin = iota
	// Unreported: nothing explains the loss, but the events that would are outstanding or lost.
	Unreported
	// Trip: fault current, a sag or a trip came with the loss.
	Trip
	// Command: an automatic command opened a switch.
	Command
	// Source: the loss passed through a closed breaker from its source.
	Source
	// PossiblePerson: the records point to a person's open, and do not prove it.
	PossiblePerson
	// Person: a person's open began the outage, or cannot be ordered after its start.
	Person
)

// Finder derives origins from one Timeline. It collects each outage once.
type Finder struct {
	*timeline.Timeline
	getUnexplainedTime func(grid.SegmentIndex) time.Duration
	members            indexmap.Map[grid.SegmentIndex, *member]
	nearbyLosses       indexmap.Map[grid.SegmentIndex, []*timeline.Segment]
}

// NewFinder returns the Finder of l. getUnexplainedTime returns the log time at which the present outage of a segment
// was logged as unexplained, or 0. Nothing later explains it.
func NewFinder(l *timeline.Timeline, getUnexplainedTime func(grid.SegmentIndex) time.Duration) *Finder {
	return &Finder{Timeline: l, getUnexplainedTime: getUnexplainedTime}
}

// GetOrigin returns the origin of the present outage of segment.
func (f *Finder) GetOrigin(segment grid.SegmentIndex) (first Origin) {
	for _, m := range f.listPresentMembers(segment) {
		// A later loss is only possible, so the outage may have begun with either.
		origin := f.judgeMember(m)
		if origin == Trip && f.mayPrecedeTrip(m) {
			origin = Unreported
		}
		switch {
		case first == NoLoss:
			first = origin
		case origin != first && max(origin, first) >= PossiblePerson:
			first = PossiblePerson
		}
	}
	return first
}

// maxReportSpread allows for the radio's delays in a proof that a trip came with a loss on another switch's clock.
const maxReportSpread = time.Second

// mayPrecedeTrip reports that a closed mark has joined m to other segments since its outage was logged as unexplained,
// and that no fault is proved to be as early as its loss. A time with no leader can leave a much later one unordered.
func (f *Finder) mayPrecedeTrip(m *member) bool {
	p, loggedAt := f.getPart(m), f.getUnexplainedTime(m.Index)
	if loggedAt == 0 || !p.hasUncontrolledBorder || !containsBorder(p.members, func(b *border) bool {
		return !b.Device.Remote && b.Sighting != nil && b.Sighting.IsClosed && b.Sighting.LogTime > loggedAt
	}) {
		return false
	}
	// An open that no event dates may be a person's, even at the time of a fault beyond the mark.
	hasUnreportedOpen := containsBorder(p.members, func(b *border) bool {
		return b.hasUndatedPersonOpen() ||
			b.Device.Remote && !b.isReported && b.Sighting != nil && !b.Sighting.IsClosed
	})
	return hasUnreportedOpen || !containsBorder(p.members, func(b *border) bool {
		if !b.isReported || !f.hasMeasuredFaultSign(b) {
			return false
		}
		faultAt := f.DateEvent(b.Switch, b.Index)
		return f.IsBefore(faultAt, timeline.NewLogInstant(loggedAt)) ||
			m.phase != 0 && f.IsBeforeBy(faultAt, f.DatePhase(m.Segment, m.phase), -2*f.Window-maxReportSpread)
	})
}

// ListTripSegments returns the segments that may have lost voltage together with segment, at its latest loss.
func (f *Finder) ListTripSegments(segment grid.SegmentIndex) (segments []grid.SegmentIndex) {
	if present := f.listPresentMembers(segment); len(present) > 0 {
		for _, m := range present[len(present)-1].outage.members {
			segments = append(segments, m.Index)
		}
	}
	return segments
}

// FindLostSource returns the source whose loss began the present outage of segment, or grid.None.
func (f *Finder) FindLostSource(segment grid.SegmentIndex) grid.SourceIndex {
	if present := f.listPresentMembers(segment); len(present) > 0 {
		return f.getPart(present[0]).lostSource
	}
	return grid.None
}

// HasReportedTrip reports that a switch has reported its own trip with the start of the present outage of segment.
func (f *Finder) HasReportedTrip(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(f.listPresentMembers(segment), func(m *member) bool {
		return containsBorder(m.outage.members, func(b *border) bool { return b.HasTripped })
	})
}

// ListUndatedSwitches returns the switches around the segments that may have lost voltage together with segment, if
// the record of one of them starts after that loss. Otherwise it returns nil.
func (f *Finder) ListUndatedSwitches(segment grid.SegmentIndex) (switches []grid.SwitchIndex) {
	isUndated := false
	for _, present := range f.listPresentMembers(segment) {
		for _, m := range present.outage.members {
			for _, t := range m.Terminals {
				switches = append(switches, t.Index)
				isUndated = isUndated || m.phase != 0 && len(t.Events) > 0 && t.GetPhase(0) >= m.phase
			}
		}
	}
	if !isUndated {
		return nil
	}
	return switches
}

// part holds the members of an outage that stay joined without the switches that a person opened at an unknown time.
type part struct {
	members []*member
	// boundary holds the borders that lead to no member of the part.
	boundary []*border

	hasFaultSign, hasAutomaticOpen, mayHavePersonOpen bool
	// hasTrip and hasUncontrolledBorder cover all borders of the members.
	hasTrip, hasUncontrolledBorder bool
	// lostSource is the source from which the loss came, or grid.None.
	lostSource grid.SourceIndex
	// secondSupplyOrigins caches the result of findCutSections.
	secondSupplyOrigins map[*member]Origin
}

func (f *Finder) getPart(start *member) *part {
	if start.part != nil {
		return start.part
	}
	p := &part{members: []*member{start}, lostSource: grid.None}
	start.part = p
	for next := 0; next < len(p.members); next++ {
		for _, b := range p.members[next].borders {
			if b.far == nil || b.hasUndatedPersonOpen() {
				p.boundary = append(p.boundary, b)
			} else if b.far.part != p {
				p.members, b.far.part = append(p.members, b.far), p
			}
			p.hasFaultSign = p.hasFaultSign || b.HasSag || b.HasTripped
			p.hasTrip, p.hasUncontrolledBorder = p.hasTrip || b.HasTripped, p.hasUncontrolledBorder || !b.Device.Remote
			p.hasAutomaticOpen = p.hasAutomaticOpen || b.hasAutomaticOpen()
			if f.IsSource(b.GetFarSegment()) && f.hasSourceLoss(b, start.outage) {
				p.lostSource = f.Model.Segments[b.GetFarSegment()].Source
			}
			p.mayHavePersonOpen = p.mayHavePersonOpen || b.hasPersonOpen() || b.awaitsOperatorOpen()
		}
	}
	p.boundary = slices.DeleteFunc(p.boundary, func(b *border) bool { return b.far != nil && b.far.part == p })
	return p
}

// hasSourceLoss reports that the source of the breaker of b lost voltage at the start of o, by the record of b or, if
// that lacks it, of another breaker.
func (f *Finder) hasSourceLoss(b *border, o *outage) bool {
	if !b.isUnmatched() {
		return b.FarPhase != 0
	}
	return slices.ContainsFunc(f.GetSegment(b.GetFarSegment()).Terminals, func(t timeline.Terminal) bool {
		for index := 1; index < len(t.Events); index++ {
			if switchio.IsLoss(t.Events, index, int(t.Side)) && !t.StartsRun(index) &&
				!f.AreApart(f.DateEvent(t.Switch, index), o.moment, 0) {
				return true
			}
		}
		return false
	})
}

func (f *Finder) judgeMember(m *member) Origin {
	p := f.getPart(m)
	if p.mayHavePersonOpen {
		if origin := f.judgePersonOpens(m); origin != NoLoss {
			return origin
		}
	}
	isHeldManualSwitch := func(t timeline.Terminal) bool { return t.IsHeld && !t.Device.Remote }
	switch {
	case len(p.boundary) == 0 && containsTerminal(p.members, isHeldManualSwitch):
		return Person // A mark that precedes its open leaves the loss with no path to a source.
	case p.hasAutomaticOpen:
		return Command
	case p.lostSource != grid.None && !p.hasTrip:
		if slices.ContainsFunc(p.boundary, f.mayHaveEndedBackfeed) {
			return Person
		}
		return Source
	}
	hasNoSag, isTripExcluded := m.hasNoSag(), f.isTripExcluded(m, p)
	if p.hasFaultSign && !isTripExcluded {
		origin := f.judgeSag(m, p)
		if origin == Trip && hasNoSag && containsBorder(p.members, (*border).mayHaveOpenedUnreported) {
			return PossiblePerson // An unreported open may have just preceded the trip.
		}
		if origin == Trip {
			return f.judgeSecondSupply(m, p)
		}
		if origin != NoLoss {
			return origin
		}
	}
	switch {
	case len(p.boundary) > 0 && !slices.ContainsFunc(p.boundary,
		func(b *border) bool { return !b.hasUndatedPersonOpen() }):
		return Person
	case !hasNoSag && f.hasCoincidentFaultCurrent(m.outage, p):
		return f.judgeSecondSupply(m, p)
	case f.isManualOpenProved(m.outage, p):
		return Person
	case hasNoSag || isTripExcluded:
		return PossiblePerson
	}
	return Unreported
}

// hasNoSag reports that a closed switch lost voltage with no sag, so that no fault caused the loss of m.
// A switch in a loop may sense none.
func (m *member) hasNoSag() bool {
	return slices.ContainsFunc(m.borders, (*border).hasLossWithoutSag) && !m.outage.hasPossibleLoop
}

// isTripExcluded reports that no protective switch can have cut the supply of m, so that any sag came from a fault
// elsewhere.
func (f *Finder) isTripExcluded(m *member, p *part) bool {
	if len(p.boundary) == 0 || slices.ContainsFunc(p.boundary, func(b *border) bool {
		return b.Device.Remote && (b.Sighting == nil || b.Sighting.IsClosed) || b.far != nil ||
			f.mayExtendBeyond(m.outage, b)
	}) {
		return false
	}
	mayHaveTripped := func(b *border) bool {
		return b.HasTripped || b.hasUndatedTrip() || b.mayHaveTrippedUnreported()
	}
	if !containsBorder(p.members, mayHaveTripped) {
		return true
	}
	paths := f.listSupplyPaths(m) // A trip further out cannot explain the loss.
	return len(paths) > 0 &&
		!slices.ContainsFunc(paths, func(path []*border) bool { return slices.ContainsFunc(path, mayHaveTripped) })
}

// mayExtendBeyond reports that the supply may not have been cut at last, a border with no far member: the loss was
// not followed beyond it, or the records there do not reach back to it.
func (f *Finder) mayExtendBeyond(o *outage, last *border) bool {
	if last.hasCutSupply || f.IsSource(last.GetFarSegment()) {
		return false
	}
	far := f.GetSegment(last.GetFarSegment())
	return !f.MayHaveJoined(last.Switch) || far.Phase == timeline.Unmeasured || f.mayStartAfterLoss(o, far)
}

// mayStartAfterLoss reports that s is measured, and that its records may not reach back to the start of o.
func (f *Finder) mayStartAfterLoss(o *outage, s *timeline.Segment) bool {
	return s.Phase != timeline.Unmeasured && !f.IsBefore(f.DatePhase(s, s.FirstPhase), o.moment)
}

// listSupplyingTerminals returns the terminals beyond the boundary of p, up to the nearest switches in contact.
func (f *Finder) listSupplyingTerminals(p *part) (terminals []timeline.Terminal) {
	for _, b := range p.boundary {
		beyond, _ := f.Walk(b.GetFarSegment(), func(t timeline.Terminal) bool {
			return t.Switch != b.Switch && t.IsSilent && t.IsKnownClosed()
		})
		for _, s := range beyond {
			terminals = append(terminals, s.Terminals...)
		}
	}
	return terminals
}

// hasCoincidentFaultCurrent reports a passage or a trip, in p or on its supplying side, with which a switch of p may
// have tripped.
func (f *Finder) hasCoincidentFaultCurrent(o *outage, p *part) bool {
	// A new cabinet leaves o with no earliest time, so the losses that were reported must agree too.
	hasCurrent := func(t timeline.Terminal) bool {
		return f.CountFaultCurrents(t.Switch, o.moment, 0) > 0 && !containsBorder(p.members, func(b *border) bool {
			return b.isReported && f.CountFaultCurrents(t.Switch, f.DateEvent(b.Switch, b.Index), 0) == 0
		})
	}
	// An adapter reports a flag together with the loss that it explains, and hasMeasuredFaultSign reads that.
	hasInnerCurrent := func(t timeline.Terminal) bool { return !t.Device.LatchedFlags && hasCurrent(t) }
	return containsBorder(p.members, (*border).mayHaveTrippedUnreported) &&
		(containsTerminal(p.members, hasInnerCurrent) || slices.ContainsFunc(f.listSupplyingTerminals(p), hasCurrent))
}

// isManualOpenProved reports that only a person at a switch with no controller explains the loss of p. A live switch
// reports no sag, and its indicator may miss, so only a closed switch that lost voltage with no sag rules out a fuse.
func (f *Finder) isManualOpenProved(o *outage, p *part) bool {
	return (!containsBorder(p.members, (*border).mayHaveTrippedUnreported) ||
		slices.ContainsFunc(p.members, (*member).hasNoSag)) && f.isCutByManualSwitch(o, p)
}

// isCutByManualSwitch reports that every controller on both sides has reported past the start of o, so that only a
// switch with no controller can have cut the supply.
func (f *Finder) isCutByManualSwitch(o *outage, p *part) bool {
	mayBeUncut := func(b *border) bool {
		return b.Device.Remote || isUnmarkedJoint(b) && f.mayStartAfterLoss(o, f.GetSegment(b.GetFarSegment()))
	}
	return len(p.boundary) > 0 && !slices.ContainsFunc(p.boundary, mayBeUncut) &&
		!containsBorder(p.members, func(b *border) bool { return b.Device.Remote && b.mayHaveOpenedUnreported() }) &&
		!slices.ContainsFunc(f.listSupplyingTerminals(p), func(t timeline.Terminal) bool {
			wasClosed := t.WasEverClosed() && position.MayBeClosedAt(f.Timeline, t.Switch, o.moment)
			return t.Device.Remote && (t.MayBeClosed() || wasClosed) && !f.IsRecordedAround(t.Switch, o.moment)
		})
}

package judge

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/evidence"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// zoneView presents the network as it may have been at some time between two local times. The logged positions cover
// the true ones, since a commanded close is logged before it happens, and an open after. A move by hand counts once it
// is reported.
type zoneView struct {
	reader
	since, until time.Duration
	// untilMS, unless 0, is a log time after the same trips as until. It also orders the closes of earlier terms.
	untilMS uint64
	// lostBefore, a local time, and the log time raisedMS follow the start of the latest outage.
	lostBefore time.Duration
	raisedMS   uint64
	// firstLostBefore, a local time, follows the start of the earliest unsettled outage.
	firstLostBefore time.Duration
	// awaitedSensors collects the switches whose next status may let isSensedOpen hold. If it is nil, that never holds.
	awaitedSensors *[]grid.SwitchIndex
	// usesMarks makes an indicator that is marked bad count as absent.
	usesMarks bool
	// joinsSilent makes a switch whose controller is silent count as one with none.
	joinsSilent bool
	// matchesByTime is that of evidence.Settings.
	matchesByTime bool
	// inputs collects the switches that have been read.
	inputs *[]grid.SwitchIndex
	// hasBadIndicator is set once a terminal has been built whose indicator may have been marked bad at its losses.
	hasBadIndicator *bool
}

// getClosedUntil returns the latest local time at which sw may have been closed, or evidence.Never.
func (v zoneView) getClosedUntil(sw grid.SwitchIndex) time.Duration {
	closedUntil := v.getLoggedClosedUntil(sw)
	if closedUntil != evidence.Never && closedUntil >= v.since && v.isSensedOpen(sw) {
		return evidence.Never
	}
	return closedUntil
}

// getLoggedClosedUntil is getClosedUntil by the logged positions alone.
func (v zoneView) getLoggedClosedUntil(sw grid.SwitchIndex) time.Duration {
	record := v.Draft.Switch(sw)
	fromMS := record.ClosedFromMs
	if !record.Closed {
		if fromMS = record.Pending.GetReleasedMs(); v.Draft.IsUnsettled(sw) {
			fromMS = v.Draft.FindSwitchOrder(sw).OpenedMs
		}
	}
	isReleasedLater := v.untilMS != 0 && fromMS > v.untilMS || v.BoundLocalTime(fromMS) > v.until
	switch {
	case (v.Draft.MayBeClosed(sw) || v.Draft.IsUnsettled(sw)) &&
		(record.Unverified || record.InSequence || !isReleasedLater):
		return v.Now
	case record.ClosedUntilMs != 0:
		return v.ToLocalTime(record.ClosedUntilMs)
	}
	return evidence.Never
}

func (v zoneView) wasClosed(sw grid.SwitchIndex) bool {
	closedUntil := v.getClosedUntil(sw)
	return closedUntil != evidence.Never && closedUntil >= v.since
}

// isBoundary reports a switch at which a zone ends. A breaker with no controller counts as one whose controller is
// silent, since its zone would otherwise have no supplier.
func (v zoneView) isBoundary(sw grid.SwitchIndex) bool {
	device := &v.Model.Switches[sw]
	return device.Heads != grid.None || device.Remote && (!v.joinsSilent || !v.Contacts.IsSilent(sw))
}

// isEnclosed reports that no open switch with no controller borders members.
func (v zoneView) isEnclosed(members []member) bool {
	return !slices.ContainsFunc(members, func(m member) bool {
		return slices.ContainsFunc(
			v.Draft.Laterals.ListOuterSwitches(v.Model, m.segment),
			func(sw grid.SwitchIndex) bool {
				return !v.isBoundary(sw) && !v.wasClosed(sw)
			},
		)
	})
}

// member is a segment of a zone, as seen from another.
type member struct {
	segment grid.SegmentIndex
	// section is equal for the members that no fuse divides, and fuse is the first on the way to this one, or grid.None.
	section int
	fuse    grid.SwitchIndex
	// isDetached means that a fuse or a marked switch lies on that way, so that its supply may not be shared.
	isDetached bool
}

// listMembers returns the zone of start without its ordinary laterals, nearest first.
func (v zoneView) listMembers(start member) []member {
	members := []member{start}
	for next := 0; next < len(members); next++ {
		near := members[next]
		for _, sw := range v.Draft.Laterals.ListOuterSwitches(v.Model, near.segment) {
			device, far := &v.Model.Switches[sw], near
			if far.segment = device.Across(near.segment); v.isBoundary(sw) {
				continue
			}
			v.addInput(sw)
			if !v.wasClosed(sw) || v.isSource(far.segment) ||
				slices.ContainsFunc(members, func(m member) bool { return m.segment == far.segment }) {
				continue
			}
			if device.IsProtective() {
				if far.section = int(sw) + 1; far.fuse == grid.None {
					far.fuse = sw
				}
			}
			far.isDetached = far.isDetached || !v.Draft.IsUnmovedJoint(sw)
			members = append(members, far)
		}
	}
	return members
}

func (r reader) isSource(segment grid.SegmentIndex) bool {
	return r.Model.Segments[segment].Source != grid.None
}

func (v zoneView) addInput(sw grid.SwitchIndex) {
	if !slices.Contains(*v.inputs, sw) {
		*v.inputs = append(*v.inputs, sw)
	}
}

// listTerminals returns the terminals of members, but for the switches on path.
func (v zoneView) listTerminals(members []member, path []grid.SwitchIndex) []evidence.Terminal {
	terminals := make([]evidence.Terminal, 0, len(v.Draft.Laterals.ListOuterSwitches(v.Model, members[0].segment)))
	for _, m := range members {
		for _, sw := range v.Draft.Laterals.ListOuterSwitches(v.Model, m.segment) {
			if device := &v.Model.Switches[sw]; v.isBoundary(sw) && !slices.Contains(path, sw) &&
				device.Across(m.segment) != m.segment {
				terminals = append(terminals, v.buildTerminal(sw, m, members, path))
			}
		}
	}
	return terminals
}

func (v zoneView) buildTerminal(
	sw grid.SwitchIndex, near member, members []member, path []grid.SwitchIndex,
) evidence.Terminal {
	v.addInput(sw)
	device, far := &v.Model.Switches[sw], near
	far.segment = device.Across(near.segment)
	equipment := v.getEquipment(sw, min(v.since, v.boundUnsettledLosses(sw, near.segment)))
	*v.hasBadIndicator = *v.hasBadIndicator || equipment.isMarkedBad
	ignoresFlags := v.usesMarks && equipment.isMarkedBad
	t := evidence.Terminal{
		Switch: int(sw), Side: int(device.SideOf(near.segment)), Segment: int(near.segment), Section: near.section,
		FarSegment: int(far.segment), IsAtSource: v.isSource(far.segment), IsNumbered: true,
		Fuse: int(near.fuse), IsDetached: near.isDetached, Report: v.getReportAt(sw, v.lostBefore),
		MayCollapse: equipment.hasLatchedFlags, HasIndicator: equipment.hasIndicator && !ignoresFlags,
		IsProtective: equipment.isProtective, IsSilent: v.Contacts.IsSilent(sw),
		ClosedUntil: v.getClosedUntil(sw), SupplyUntil: evidence.Never, ProtectionUntil: evidence.Never,
	}
	if replaced := v.getReplacedReport(sw, v.raisedMS); replaced != nil && !v.holdsLoss(&t) {
		if v.continuesReplacedRecord(sw) {
			t.Continuation = t.Report
		}
		t.Report = replaced
	}
	if t.Report != nil && ignoresFlags {
		t.Report = t.Report.DropFlags()
	}
	if v.wasClosed(sw) {
		v.assignRoles(&t, sw, far.segment)
	}
	if !v.isSource(far.segment) &&
		!slices.ContainsFunc(members, func(m member) bool { return m.segment == far.segment }) {
		beyond := v.listMembers(far)
		t.IsFarZoneUnfused = !slices.ContainsFunc(beyond, func(m member) bool {
			return m.section != far.section || v.mayFeedFuse(m.segment)
		})
		var terminals []evidence.Terminal
		t.ListBeyond = func() []evidence.Terminal {
			if terminals == nil {
				terminals = v.listTerminals(beyond, append(slices.Clip(path), sw))
			}
			return terminals
		}
	}
	return t
}

// holdsLoss reports that t.Report has a loss that may precede v.lostBefore. Its cabinet has then sensed the outage.
func (v zoneView) holdsLoss(t *evidence.Terminal) bool {
	if t.Report == nil {
		return false
	}
	losses := t.Report.Sides[t.Side].Losses
	return len(losses) > 1 && v.boundChange(t.Report, losses[1].LostAt) <= v.lostBefore
}

func (r reader) hasLaterals(segment grid.SegmentIndex) bool {
	return len(r.Draft.Laterals.ListSegments(segment)) > 0
}

// mayFeedFuse reports that segment may supply protection that no walk of the closed switches finds: an ordinary
// lateral, or a switch at or beyond an open mark that may precede its open.
func (r reader) mayFeedFuse(segment grid.SegmentIndex) bool {
	return r.hasLaterals(segment) ||
		r.Draft.HasUnprovedOpens() && slices.ContainsFunc(r.Model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
			return r.mayPrecedeOpen(sw) && r.hasProtectionFrom(sw, segment)
		})
}

// mayPrecedeOpen reports an unproved open mark of a switch that has counted as closed.
func (r reader) mayPrecedeOpen(sw grid.SwitchIndex) bool {
	return r.Draft.IsOpenUnproved(sw) && (!r.Model.Switches[sw].NormallyOpen || r.Draft.Switch(sw).ClosedUntilMs != 0)
}

// hasProtectionFrom reports that marked, or a switch that may be joined to its side opposite to near, can trip. It uses
// no Walker, since a walk calls it.
func (r reader) hasProtectionFrom(marked grid.SwitchIndex, near grid.SegmentIndex) bool {
	joined := []grid.SegmentIndex{near, r.Model.Switches[marked].Across(near)}
	for next := 1; next < len(joined); next++ {
		for _, sw := range r.Model.Segments[joined[next]].Switches {
			device := &r.Model.Switches[sw]
			if !r.Draft.MayBeClosed(sw) && !r.mayPrecedeOpen(sw) {
				continue
			}
			if device.IsProtective() {
				return true
			}
			if far := device.Across(joined[next]); !slices.Contains(joined, far) {
				joined = append(joined, far)
			}
		}
	}
	return false
}

// assignRoles sets until when sw may have brought a supply from far, and may have fed protection there.
func (v zoneView) assignRoles(t *evidence.Terminal, sw grid.SwitchIndex, far grid.SegmentIndex) {
	isSupplied, isProtected := v.examineFarSide(sw, far)
	if isSupplied {
		t.SupplyUntil = t.ClosedUntil
	}
	if t.IsProtective || isProtected || isSupplied {
		t.ProtectionUntil = t.ClosedUntil
	}
}

// boundLosses returns the local times between which the trips of the unsettled losses of z happened, or state.Never for
// the second if none is reported.
func boundLosses(z *evidence.Zone) (since, until time.Duration) {
	until = state.Never
	for index := range z.Terminals {
		if t := &z.Terminals[index]; t.Report != nil {
			s := &t.Report.Sides[t.Side]
			until = max(until, boundChangeEnd(t.Report, s.Losses[len(s.Losses)-1].LostAt))
		}
	}
	return z.FindEarliestLoss(), until
}

// boundLoggedLosses returns a log time after each reported loss of z, and after v.raisedMS.
func (v zoneView) boundLoggedLosses(z *evidence.Zone) uint64 {
	untilMS := v.raisedMS
	for index := range z.Terminals {
		t := &z.Terminals[index]
		if sw := grid.SwitchIndex(t.Switch); t.Report != nil && t.Report.Cabinet != v.Draft.Switch(sw).Cabinet {
			untilMS = max(untilMS, v.Draft.Switch(sw).Replaced.ReplacedMs)
		} else if t.Report != nil {
			losses := t.Report.Sides[t.Side].Losses
			untilMS = max(untilMS, findLoggingTime(v.termView, sw, losses[len(losses)-1].LostAt))
		}
	}
	return untilMS
}

package truth

import (
	"maps"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/zone"
)

// The dead segments are compared every supplyCheckInterval. The log may differ maxMismatchCount times
// in a row, since it keeps a faulted segment dead until a later status proves that its supply has lasted.
const (
	supplyCheckInterval = time.Second
	maxMismatchCount    = 8
)

// comparison holds one step of the leader against the plant. Its methods take the plant's
// indexes, which a model change makes different from the leader's.
type comparison struct {
	*Monitor
	leader *term.Term
}

// ObserveLeader compares the plant with the state in which a step has left the latest leader.
func (m *Monitor) ObserveLeader(now time.Duration, leader *term.Term) {
	c, hasLogged := comparison{m, leader}, leader.Draft.Version != m.checkedVersion
	m.now, m.checkedVersion = now, leader.Draft.Version
	for sw := range m.switches {
		if c.convertSwitch(grid.SwitchIndex(sw)) == grid.None {
			continue
		}
		c.checkPosition(grid.SwitchIndex(sw))
		c.checkPossiblePosition(grid.SwitchIndex(sw))
		m.switches[sw].isCloseUnlogged = m.switches[sw].isCloseUnlogged && !c.hasLoggedHandClose(grid.SwitchIndex(sw))
	}
	for i := range m.faults {
		f := &m.faults[i]
		// The estimate assumes no unreported close by hand, and promise 1 exempts what only such a close made unsafe.
		f.handCloses = slices.DeleteFunc(f.handCloses, func(h handClose) bool { return !m.switches[h.sw].isCloseUnlogged })
		if !f.isGone && c.allowsAnyClose(leader.Model.GetSegmentOfBus(f.bus), hasLogged) {
			clearing := difference{at: now,
				exemptions: slices.Concat(c.exemptUnsensedFuses(f.bus), c.exemptReplacedFuses(f), c.exemptEarlyMarks(f))}
			for _, h := range f.handCloses {
				clearing.exemptions = append(clearing.exemptions, h.exemption)
			}
			f.clearings = append(f.clearings, clearing)
		}
	}
	for segment := range m.segments {
		c.checkHold(grid.SegmentIndex(segment))
	}
	if hasLogged {
		c.checkFailedTests()
	}
	if hasLogged || now >= m.supplyCheckedAt+supplyCheckInterval {
		c.checkSuspects()
		c.checkTagBlocks()
	}
	if now >= m.supplyCheckedAt+supplyCheckInterval {
		m.supplyCheckedAt = now
		c.checkBlownFuses()
		for segment := range m.segments {
			if source := m.model.Segments[segment].Source; source != grid.None && m.wasSourceLost[source] {
				continue
			}
			c.checkSupply(grid.SegmentIndex(segment))
			c.checkColdLoad(grid.SegmentIndex(segment))
		}
	}
}

func (c comparison) convertSwitch(sw grid.SwitchIndex) grid.SwitchIndex {
	if c.leader.Model == c.model {
		return sw
	}
	if index, exists := c.leader.Model.SwitchByID[c.model.Switches[sw].ID]; exists {
		return index
	}
	return grid.None
}

func (c comparison) convertSegment(segment grid.SegmentIndex) grid.SegmentIndex {
	return c.leader.Model.GetSegmentOfBus(c.model.SegmentID(segment))
}

// checkPosition requires the estimate to allow the position of sw. A move by hand counts once it is reported, and an open that no command
// caused once the latest outages of both sides are. An open switch is also exempt beside an unreported close by hand, since the estimate assumes no such close.
func (c comparison) checkPosition(sw grid.SwitchIndex) {
	actual, index := &c.switches[sw], c.convertSwitch(sw)
	if actual.isClosed == c.leader.Draft.IsClosed(index) {
		actual.joinedCloses = nil
		return
	}
	exemptions := []exemption{exemptContraryMark(sw, c.now)}
	if actual.isMovedByHand {
		exemptions = append(exemptions, c.exemptUntilMoveReported(sw))
	}
	if !actual.isClosed {
		if actual.cause == trace.CauseProtection && actual.hasOpenedLoop {
			exemptions = append(exemptions, exemptUntilReportDue(sw, actual.trippedAt))
		}
		c.noteJoinedCloses(sw)
		exemptions = slices.AppendSeq(exemptions, maps.Values(actual.joinedCloses))
		for _, side := range c.model.Switches[sw].Segments {
			if actual.cause != trace.CauseCommand && c.hasUnloggedOutage(side) {
				exemptions = append(exemptions, c.exemptUntilSupplyReported(side, 0))
			}
		}
	} else if !(release.WorstCase{LoadView: term.LoadView{Data: (*term.Data)(c.leader)},
		Opened: grid.None}).IsClosed(index) {
		c.failUnlessExempt(exemptions, "switch %q is closed, but admission counts it as open", c.model.Switches[sw].ID)
	}
	if !c.allowsPosition(index, actual.isClosed) {
		c.failUnlessExempt(exemptions, "switch %q is %s by %s, which the estimate excludes", c.model.Switches[sw].ID, trace.PositionOf(actual.isClosed), actual.cause)
	}
}

// noteJoinedCloses adds to the joinedCloses of sw each switch that a person has closed, that is logged as open or
// absent from the leader's model, and that closed switches join to a side of sw.
func (c comparison) noteJoinedCloses(sw grid.SwitchIndex) {
	if c.switches[sw].joinedCloses == nil {
		c.switches[sw].joinedCloses = map[grid.SwitchIndex]exemption{}
	}
	for other := range grid.SwitchIndex(len(c.switches)) {
		if c.switches[other].isMovedByHand && c.switches[other].isClosed && (c.convertSwitch(other) == grid.None || !c.leader.Draft.IsClosed(c.convertSwitch(other))) {
			joined := c.listJoined(c.model.Switches[other].Segments[grid.From])
			if slices.ContainsFunc(c.model.Switches[sw].Segments[:], func(side grid.SegmentIndex) bool { return slices.Contains(joined, side) }) {
				c.switches[sw].joinedCloses[other] = c.exemptUntilMoveReported(other)
			} else if c.switches[sw].joinedCloses[other] == nil && c.mayShareGrantZone(sw, joined) {
				c.switches[sw].joinedCloses[other] = exemptUntilReportDue(sw, c.now)
			}
		}
	}
}

// mayShareGrantZone reports that a grant has opened sw, and that an unmarked open divides a side of sw from one of
// joined. The grant still names the controllers there, so their flags can open sw with no change of its voltage.
func (c comparison) mayShareGrantZone(sw grid.SwitchIndex, joined []grid.SegmentIndex) bool {
	own := c.listJoined(slices.Clone(c.model.Switches[sw].Segments[:])...)
	for other := range grid.SwitchIndex(len(c.switches)) {
		device, index := &c.model.Switches[other], c.convertSwitch(other)
		isUnmarkedOpen := !device.Remote && c.switches[other].isMovedByHand && !c.switches[other].isClosed &&
			index != grid.None && c.leader.Draft.IsClosed(index)
		for _, side := range device.Segments {
			if isUnmarkedOpen && slices.Contains(own, side) && slices.Contains(joined, device.Across(side)) {
				return c.switches[sw].cause == trace.CauseGrant
			}
		}
	}
	return false
}

func (c comparison) hasUnloggedOutage(segment grid.SegmentIndex) bool {
	index, actualCount := c.convertSegment(segment), c.segments[segment].outageCount
	return actualCount > 0 && !slices.ContainsFunc(c.leader.Model.Segments[index].Switches,
		func(sw grid.SwitchIndex) bool {
			side := c.leader.Model.Switches[sw].SideOf(index)
			count, isKnown := c.getLoggedOutageCount(sw, side)
			return isKnown && count == actualCount && (!c.segments[segment].isDead || !c.endsAfterCollapse(sw, side))
		})
}

// endsAfterCollapse reports a device with latched flags whose record ends in a supply of side. Its count of outages
// includes each collapse of the voltage, so it can equal that of the plant before the present outage is logged.
func (c comparison) endsAfterCollapse(sw grid.SwitchIndex, side grid.Side) bool {
	events := c.leader.Draft.Observation(sw).Events
	return c.leader.Model.Switches[sw].LatchedFlags && events[len(events)-1].Live[side]
}

// exemptReplacedFuses returns an exemption for each fuse above an ordinary lateral that f has blown, and that a person
// has closed since its last supply. Until that close is reported, only it lets a command energize f.
func (c comparison) exemptReplacedFuses(f *fault) (exemptions []exemption) {
	lateral := &c.segments[c.model.GetSegmentOfBus(f.bus)]
	for _, sw := range c.listFusesAbove(f.bus) {
		if s := &c.switches[sw]; s.isClosed && s.trippedAt > max(f.start, lateral.restoredAt) {
			exemptions = append(exemptions, c.exemptUntilMoveReported(sw))
		}
	}
	return exemptions
}

// exemptUnsensedFuses returns an exemption for each fuse above bus, on an ordinary lateral, that has blown and is
// recorded closed. It applies until the leader must know of that current. No command can energize bus meanwhile.
func (c comparison) exemptUnsensedFuses(bus string) (exemptions []exemption) {
	for _, sw := range c.listFusesAbove(bus) {
		if s := &c.switches[sw]; !s.isClosed && s.cause == trace.CauseProtection {
			exemptions = append(exemptions, s.isPassageUnsensed)
		}
	}
	return exemptions
}

// listFusesAbove returns the switches that are recorded closed above a bus on an ordinary lateral.
func (c comparison) listFusesAbove(bus string) (fuses []grid.SwitchIndex) {
	model, draft := c.leader.Model, c.leader.Draft
	segment := model.GetSegmentOfBus(bus)
	draft.Laterals.HasSwitchAbove(model, segment, func(index grid.SwitchIndex) bool {
		sw, exists := c.model.SwitchByID[model.Switches[index].ID]
		if exists && draft.IsClosed(index) && !reachesController(model, segment, index) {
			fuses = append(fuses, sw)
		}
		return false
	})
	return fuses
}

// reachesController reports a path from segment to a switch with a controller that avoids fuse, in any positions.
// It checks the leader's index of laterals, whose error would otherwise exempt the verdicts that it makes wrong.
func reachesController(model *grid.Model, segment grid.SegmentIndex, fuse grid.SwitchIndex) bool {
	segments := []grid.SegmentIndex{segment}
	for next := 0; next < len(segments); next++ {
		for _, sw := range model.Segments[segments[next]].Switches {
			if model.Switches[sw].Remote {
				return true
			}
			if far := model.Switches[sw].Across(segments[next]); sw != fuse && !slices.Contains(segments, far) {
				segments = append(segments, far)
			}
		}
	}
	return false
}

// allowsAnyClose reports that a segment, by the leader's index, is clear, and is logged as dead with no supply. A released
// close counts as open until it happens. A segment that is logged as faulted is examined only when the log has grown.
func (c comparison) allowsAnyClose(segment grid.SegmentIndex, hasLogged bool) bool {
	draft := c.leader.Draft
	if !draft.IsDead(segment) || draft.HoldsKnownFault(segment) && !hasLogged {
		return false
	}
	joined := c.leader.Walker.WalkClosed(func(sw grid.SwitchIndex) bool {
		return draft.IsClosed(sw) || draft.IsInDoubt(sw) && c.switches[c.model.SwitchByID[draft.Model.Switches[sw].ID]].closeEpoch >= draft.Switch(sw).Pending.GetEpoch()
	}, segment)
	if joined.IsSupplied() || slices.ContainsFunc(joined.Segments,
		func(s grid.SegmentIndex) bool { return !draft.IsDead(s) }) {
		return false
	}
	return c.isClear(segment) && c.isClear(draft.Laterals.GetAnchor(segment)) && !c.hasRestrictedTrunk(segment)
}

// hasRestrictedTrunk reports that segment, by the leader's index, lies behind a fuse as seen from a restricted segment
// with a controller in its recorded zone. Every close that energizes the one then counts the other.
func (c comparison) hasRestrictedTrunk(segment grid.SegmentIndex) bool {
	z := zone.Find(c.leader.Model, c.leader.Draft.IsClosed, segment)
	return slices.ContainsFunc(z.Boundary, func(terminal zone.Terminal) bool {
		layout := z.BuildLayout(z.GetSegment(terminal))
		return slices.Contains(layout.ListFusedSegments(), segment) && !c.isClear(z.GetSegment(terminal))
	})
}

// checkSupply requires the log to agree with the plant on whether a segment is dead, once a switch has reported that or its report is due.
func (c comparison) checkSupply(segment grid.SegmentIndex) {
	const format = "segment %q stays logged with dead=%t, against the plant and a switch in contact"
	switch actual := &c.segments[segment]; {
	case actual.isDead == c.leader.Draft.IsDead(c.convertSegment(segment)):
		actual.mismatchCount, actual.agreedAt = 0, c.now
	case !c.isSupplyReported(segment):
		actual.mismatchCount = 0
		c.failUnlessExempt([]exemption{c.exemptUntilSupplyReported(segment, actual.agreedAt)}, format, c.model.SegmentID(segment), !actual.isDead)
	default:
		if actual.mismatchCount++; actual.mismatchCount > maxMismatchCount {
			c.fail(format, c.model.SegmentID(segment), !actual.isDead)
		}
	}
}

// isSupplyReported reports that the log has the latest change of segment's supply from a switch in contact.
func (c comparison) isSupplyReported(segment grid.SegmentIndex) bool {
	actual, index := &c.segments[segment], c.convertSegment(segment)
	return slices.ContainsFunc(c.leader.Model.Segments[index].Switches, func(sw grid.SwitchIndex) bool {
		side := c.leader.Model.Switches[sw].SideOf(index)
		count, isKnown := c.getLoggedOutageCount(sw, side)
		// A status from before the segment's latest change has the same voltage only by chance, and a lower count.
		return !c.leader.Contacts.IsSilent(sw) && c.leader.IsLogged(sw) && c.leader.Links.Link(sw).Status.Live[side] != actual.isDead &&
			isKnown && count >= actual.outageCount
	})
}

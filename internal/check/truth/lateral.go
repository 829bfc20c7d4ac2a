package truth

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/supply"
)

// blownFuse is a trip of a device with no controller.
type blownFuse struct {
	sw grid.SwitchIndex
	at time.Duration
	// entry is the nearest controller that its current passed. boundary holds all those around the zone between the two.
	entry    grid.SwitchIndex
	boundary []grid.SwitchIndex
}

// recordBlownFuse follows the trip of sw, which has no controller, once the plant's supply is up to date.
func (m *Monitor) recordBlownFuse(sw grid.SwitchIndex, at time.Duration) {
	blown := blownFuse{sw: sw, at: at, entry: grid.None}
	m.switches[sw].isPassageUnsensed = func(audit.Evidence, time.Duration) bool { return true } // It may have no entry.
	zone := slices.DeleteFunc(slices.Clone(m.model.Switches[sw].Segments[:]),
		func(side grid.SegmentIndex) bool { return m.segments[side].isDead })
	if len(zone) != 1 { // It has opened a loop.
		return
	}
	for next := 0; next < len(zone); next++ {
		for _, other := range m.model.Segments[zone[next]].Switches {
			switch far := m.model.Switches[other].Across(zone[next]); {
			case m.model.Switches[other].Remote:
				if blown.boundary = append(blown.boundary, other); m.isSuppliedThrough(other, far) {
					blown.entry = other
				}
			case m.switches[other].isClosed && !slices.Contains(zone, far):
				zone = append(zone, far)
			}
		}
	}
	if blown.entry != grid.None {
		handMoves := difference{at: at, exemptions: m.exemptBorderingMoves(zone, at)}
		m.switches[sw].isPassageUnsensed = func(evidence audit.Evidence, now time.Duration) bool {
			return !evidence.IsPassageDue(blown.entry, blown.boundary, at, now) || handMoves.isExempt(evidence)
		}
		m.blownFuses = append(m.blownFuses, blown)
	}
}

// isSuppliedThrough reports that sw is closed, and that its side has a source which does not depend on it.
func (m *Monitor) isSuppliedThrough(sw grid.SwitchIndex, side grid.SegmentIndex) bool {
	if !m.switches[sw].isClosed || m.model.Segments[side].Source != grid.None {
		return m.switches[sw].isClosed
	}
	m.switches[sw].isClosed = false
	defer func() { m.switches[sw].isClosed = true }()
	return slices.ContainsFunc(m.listJoined(side), func(segment grid.SegmentIndex) bool {
		return slices.ContainsFunc(m.model.Segments[segment].Switches, func(other grid.SwitchIndex) bool {
			return m.switches[other].isClosed && m.model.Switches[other].Heads != grid.None
		})
	})
}

// checkBlownFuses requires the outages to list each segment that has been dead since a fuse blew, as dead or as
// unknown, once the report of that current is due.
func (c comparison) checkBlownFuses() {
	c.blownFuses = slices.DeleteFunc(c.blownFuses, func(f blownFuse) bool { return c.switches[f.sw].isClosed })
	if len(c.blownFuses) == 0 {
		return
	}
	possiblyDead := c.listPossiblyDead()
	for _, f := range c.blownFuses {
		for segment := range grid.SegmentIndex(len(c.segments)) {
			actual, index := &c.segments[segment], c.convertSegment(segment)
			if actual.isDead && actual.lostAt == f.at &&
				!c.leader.Draft.IsDead(index) && !slices.Contains(possiblyDead, index) {
				c.failUnlessExempt([]exemption{c.switches[f.sw].isPassageUnsensed, exemptContraryMark(f.sw, c.now)},
					"segment %q is dead behind the blown fuse %q, and is not among the outages",
					c.model.SegmentID(segment), c.model.Switches[f.sw].ID)
			}
		}
	}
}

// exemptEarlyMarks returns an exemption for the fuse that f has blown. It applies until the report of that current is
// due, if the fuse was marked open before: the log then had the lateral as dead while it was live.
func (m *Monitor) exemptEarlyMarks(f *fault) (exemptions []exemption) {
	for _, blown := range m.blownFuses {
		if lateral := &m.segments[m.model.GetSegmentOfBus(f.bus)]; lateral.isDead && lateral.lostAt == blown.at {
			exemptions = append(exemptions, func(evidence audit.Evidence, at time.Duration) bool {
				return evidence.HasContraryMark(blown.sw, blown.at-1) &&
					!evidence.IsPassageDue(blown.entry, blown.boundary, blown.at, at)
			})
		}
	}
	return exemptions
}

// listPossiblyDead returns, by the leader's indexes, the outages that it lists besides the segments logged as dead.
func (c comparison) listPossiblyDead() (segments []grid.SegmentIndex) {
	view := supply.NewView(c.leader.Draft.State, c.leader.Walker, c.leader.Contacts.IsSilent)
	for feeder := range grid.FeederIndex(len(c.leader.Model.Feeders)) {
		segments = append(segments, view.ListPossiblyDead(feeder)...)
	}
	slices.Sort(segments)
	return segments
}

package shadow

import (
	"cmp"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/evidence"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/zone"
)

// role is what a switch may do for the zone on one of its sides.
type role struct {
	maySupply, mayFeedProtection              bool
	closedUntil, supplyUntil, protectionUntil time.Duration
}

// positions holds what the leader's positions allow, and until when they have allowed it.
type positions struct {
	mayBeClosed, isSurelyClosed []bool
	// mayBeSupplied and isSurelySupplied are indexed by segment.
	mayBeSupplied, isSurelySupplied []bool
	roles                           [][2]role
}

func newPositions(model *grid.Model) positions {
	unused := role{closedUntil: evidence.Never, supplyUntil: evidence.Never, protectionUntil: evidence.Never}
	return positions{roles: slices.Repeat([][2]role{{unused, unused}}, len(model.Switches))}
}

// listJoined returns start and the segments that the switches for which conducts holds join to it, up to the sources.
func listJoined(model *grid.Model, start grid.SegmentIndex, conducts func(grid.SwitchIndex) bool) []grid.SegmentIndex {
	joined := []grid.SegmentIndex{start}
	for next := 0; next < len(joined); next++ {
		if next > 0 && model.Segments[joined[next]].Source != grid.None {
			continue
		}
		for _, sw := range model.Segments[joined[next]].Switches {
			if far := model.Switches[sw].Across(joined[next]); conducts(sw) && !slices.Contains(joined, far) {
				joined = append(joined, far)
			}
		}
	}
	return joined
}

// findSupplied returns, by segment, whether closed switches join it to a source that is not lost.
func findSupplied(model *grid.Model, isClosed []bool, isLost map[string]bool) []bool {
	isSupplied := make([]bool, len(model.Segments))
	for index := range model.Sources {
		source := &model.Sources[index]
		for _, segment := range listJoined(model, source.Segment, func(sw grid.SwitchIndex) bool { return isClosed[sw] }) {
			isSupplied[segment] = isSupplied[segment] || !isLost[source.ID]
		}
	}
	return isSupplied
}

// updatePositions follows the leader's draft. A device in a reclosing sequence may be closed.
func (m *Monitor) updatePositions(leader *term.Term) {
	mayBeClosed, isSurelyClosed := make([]bool, len(m.controllers)), make([]bool, len(m.controllers))
	for sw := range grid.SwitchIndex(len(m.controllers)) {
		c := &m.controllers[sw]
		latest := c.snapshots[c.latest]
		mayReclose := latest.reclose == switchio.RecloseInSequence && !latest.event.Closed
		mayBeClosed[sw] = leader.Draft.MayBeClosed(sw) || c.hasClosed || mayReclose
		isClosed := leader.Draft.IsClosed(sw) && !mayReclose
		isSurelyClosed[sw] = isClosed && !m.hasLostSource(sw)
		// A doubt that ends with no close in the switch's own events has energized nothing.
		wasInDoubt := m.mayBeClosed[sw] && !m.isSurelyClosed[sw]
		isRefuted := leader.IsLogged(sw) && !leader.Contacts.IsSilent(sw) && latest.event.Sequence > 0
		if isClosed || c.hasClosed || wasInDoubt && !mayBeClosed[sw] && !isRefuted {
			c.conductedAt = m.now
		}
		c.hasClosed = false
	}
	m.extendRoles()
	wasSurelySupplied := m.isSurelySupplied
	m.setPositions(mayBeClosed, isSurelyClosed)
	for segment, wasSupplied := range wasSurelySupplied {
		m.followSupply(grid.SegmentIndex(segment), wasSupplied)
	}
}

func (m *Monitor) setPositions(mayBeClosed, isSurelyClosed []bool) {
	if !slices.Equal(mayBeClosed, m.mayBeClosed) || !slices.Equal(isSurelyClosed, m.isSurelyClosed) {
		m.mayBeClosed, m.mayBeSupplied = mayBeClosed, findSupplied(m.model, mayBeClosed, nil)
		m.isSurelyClosed, m.isSurelySupplied = isSurelyClosed, findSupplied(m.model, isSurelyClosed, nil)
		m.assignRoles()
		m.extendRoles()
	}
}

// hasLostSource reports that sw has sensed a dead source. Its return energizes the feeder like a close in doubt.
func (m *Monitor) hasLostSource(sw grid.SwitchIndex) bool {
	side, report := slices.IndexFunc(m.model.Switches[sw].Segments[:], m.isSource), m.controllers[sw].report
	return side >= 0 && report != nil && !report.Sides[side].IsLive
}

// followSupply updates the time by which segment was last energized.
func (m *Monitor) followSupply(segment grid.SegmentIndex, wasSupplied bool) {
	switch s := &m.segments[segment]; {
	case m.isSurelySupplied[segment]:
		if !wasSupplied || s.doubtSince != 0 {
			s.energizedBy, s.doubtSince = m.now, 0
		}
	case m.mayBeSupplied[segment]:
		s.doubtSince = cmp.Or(s.doubtSince, m.now)
	case s.doubtSince != 0:
		hasConducted := func(sw grid.SwitchIndex) bool {
			return m.mayBeClosed[sw] || m.controllers[sw].conductedAt >= s.doubtSince
		}
		if slices.ContainsFunc(listJoined(m.model, segment, hasConducted), m.isSource) {
			s.energizedBy = m.now
		}
		s.doubtSince = 0
	}
}

// extendRoles records that the stored positions have been possible until now.
func (m *Monitor) extendRoles() {
	for sw, mayBeClosed := range m.mayBeClosed {
		for side := 0; side < len(m.roles[sw]) && mayBeClosed; side++ {
			r := &m.roles[sw][side]
			if r.closedUntil = m.now; r.maySupply {
				r.supplyUntil = m.now
			}
			if r.mayFeedProtection {
				r.protectionUntil = m.now
			}
		}
	}
}

func (m *Monitor) assignRoles() {
	for sw := range grid.SwitchIndex(len(m.roles)) {
		device := &m.model.Switches[sw]
		for side := 0; side < len(device.Segments) && device.Remote && m.mayBeClosed[sw]; side++ {
			r := &m.roles[sw][side]
			r.mayFeedProtection = device.IsProtective()
			beyond := listJoined(m.model, device.Segments[1-side], func(other grid.SwitchIndex) bool {
				conducts := other != sw && m.mayBeClosed[other]
				r.mayFeedProtection = r.mayFeedProtection || conducts && m.model.Switches[other].IsProtective()
				return conducts
			})
			r.maySupply = slices.ContainsFunc(beyond, m.isSource)
		}
	}
}

func (m *Monitor) isSource(segment grid.SegmentIndex) bool {
	return m.model.Segments[segment].Source != grid.None
}

// zoneView selects the zones as they may have been at any time from since on.
type zoneView struct {
	*Monitor
	leader *term.Term
	since  time.Duration
}

func (v zoneView) wasClosed(sw grid.SwitchIndex) bool {
	return v.mayBeClosed[sw] || v.roles[sw][grid.From].closedUntil >= v.since
}

func (m *Monitor) isFuse(sw grid.SwitchIndex) bool { return zone.IsFuse(&m.model.Switches[sw]) }

// findNearestFuses returns, for each segment of z, the first fuse on the way to it from start, or grid.None.
// fuse, unless grid.None, lies before start.
func (m *Monitor) findNearestFuses(
	z *zone.Zone, start grid.SegmentIndex, fuse grid.SwitchIndex,
) map[grid.SegmentIndex]grid.SwitchIndex {
	fuses := map[grid.SegmentIndex]grid.SwitchIndex{start: fuse}
	for queue := []grid.SegmentIndex{start}; len(queue) > 0; queue = queue[1:] {
		for _, sw := range m.model.Segments[queue[0]].Switches {
			far := m.model.Switches[sw].Across(queue[0])
			if _, isVisited := fuses[far]; isVisited || !slices.Contains(z.Joints, sw) {
				continue
			}
			if fuses[far], queue = fuses[queue[0]], append(queue, far); fuses[far] == grid.None && m.isFuse(sw) {
				fuses[far] = sw
			}
		}
	}
	return fuses
}

// listTerminals returns the terminals of the zone of segment, but for the switches on path. A terminal's Section is 0
// unless a fuse lies between it and the judged segment.
func (v zoneView) listTerminals(
	segment grid.SegmentIndex, fuse grid.SwitchIndex, path []grid.SwitchIndex,
) (terminals []evidence.Terminal, switches []grid.SwitchIndex) {
	z := zone.Find(v.model, v.wasClosed, segment)
	fuses := v.findNearestFuses(&z, segment, fuse)
	for _, boundary := range z.Boundary {
		sw, device := boundary.Switch, &v.model.Switches[boundary.Switch]
		if slices.Contains(path, sw) {
			continue
		}
		r := &v.roles[sw][boundary.Side]
		t := evidence.Terminal{
			IsAtSource: v.isSource(device.Across(z.GetSegment(boundary))),
			FarSegment: int(device.Across(z.GetSegment(boundary))),
			Switch:     int(sw), Fuse: int(fuses[z.GetSegment(boundary)]),
			Side: int(boundary.Side), Segment: int(z.GetSegment(boundary)), Report: v.controllers[sw].report,
			HasIndicator: device.Indicator != grid.IndicatorNone, IsProtective: device.IsProtective(),
			IsSilent:    v.leader.Contacts.IsSilent(sw),
			ClosedUntil: r.closedUntil, SupplyUntil: r.supplyUntil, ProtectionUntil: r.protectionUntil,
		}
		t.LateralBaseline = v.controllers[sw].lateralBaselines[t.Side]
		if t.Fuse != grid.None {
			t.Section = 1
		}
		if far := device.Segments[boundary.Side.Opposite()]; !v.isSource(far) {
			t.IsFarZoneUnfused = !slices.ContainsFunc(zone.Find(v.model, v.wasClosed, far).Joints, v.isFuse)
			t.ListBeyond = func() []evidence.Terminal {
				beyond, _ := v.listTerminals(far, grid.SwitchIndex(t.Fuse), append(slices.Clip(path), sw))
				return beyond
			}
		}
		terminals, switches = append(terminals, t), append(switches, sw)
	}
	return terminals, switches
}

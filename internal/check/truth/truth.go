// Package truth asserts, at every step of a simulated leader, that its estimate contains the state of the plant.
// The auditor sees a wrong estimate only once it causes a wrong move, which takes far more seeds.
package truth

import (
	"fmt"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// Monitor follows the plant through its trace records. It implements virtual.Monitor.
type Monitor struct {
	model    *grid.Model
	switches []switchState
	segments []segmentState
	faults   []fault
	// These are indexed by source. Its own segment counts as live, and is compared only until its first loss.
	isSourceLost, wasSourceLost []bool

	blownFuses []blownFuse
	tests      []failedTest
	// firstSeen holds what was known about each logged test when it first appeared.
	firstSeen map[loggedTestKey]testSighting
	// sensedAt holds when a switch sensed each event of a failed test.
	sensedAt map[testEvent]time.Duration
	suspects suspectState
	now      time.Duration
	// checkedVersion is the log index of the last step, and supplyCheckedAt the time of the last comparison of the dead segments.
	checkedVersion  uint64
	supplyCheckedAt time.Duration
	differences     []difference
	lastByMessage   map[string]difference
}

type switchState struct {
	isClosed bool
	// cause is that of the latest move, and closeEpoch that of the latest commanded close.
	cause      trace.Cause
	closeEpoch uint64
	trippedAt  time.Duration
	// hasOpenedLoop means that both sides kept their supply in its latest trip, so that no other switch sensed a loss.
	hasOpenedLoop bool
	// isPassageUnsensed applies until the leader must know of its latest trip, if it has no controller.
	isPassageUnsensed exemption
	// isMovedByHand means that no commanded move has followed a move by hand.
	isMovedByHand bool
	movedByHandAt time.Duration
	// isCloseUnlogged means that the log has never shown the latest close by hand.
	isCloseUnlogged bool
	// joinedCloses holds, by switch, the exemption of each unreported close by hand beside it since the log began to differ.
	joinedCloses map[grid.SwitchIndex]exemption
	// tripCloses holds the tripCloses of its sides, if its latest move was an open under its grant.
	tripCloses []exemption
}

type segmentState struct {
	isDead      bool
	outageCount uint32
	// lostAt and restoredAt are the times of the latest loss and return of supply.
	lostAt, restoredAt time.Duration
	// isTripped means that protection caused the latest loss.
	isTripped    bool
	endedOutages []endedOutage
	// mismatchCount counts the consecutive comparisons in which the log contradicted a switch in contact.
	mismatchCount int
	// agreedAt is the time of the last comparison in which the log agreed with isDead.
	agreedAt time.Duration
	// heldMS is the log time of the latest committed hold, and heldOutage the number of its outage, or 0 if that is unknown.
	heldMS     uint64
	heldOutage uint32
	// heldDeadSinceMS is the logged start of the outage that the latest committed hold covered.
	heldDeadSinceMS int64
	// suppliedHoldMS is the log time of the hold that the leader had at its last step while the plant supplied the segment after an outage.
	suppliedHoldMS uint64
	// draftHoldMS is the log time of the hold in the leader's draft, and endedHoldMS its value at the latest return of supply.
	draftHoldMS, endedHoldMS uint64
	// heldTerm is the term of the last leader whose log had the hold.
	heldTerm             uint64
	mayHoldEarlierOutage exemption
	// tripCloses holds the exemption of each close by hand that was joined to it at the trip that began its outage.
	tripCloses []exemption
}

type fault struct {
	bus    string
	start  time.Duration
	isGone bool
	// clearings lists the steps at which any switch was allowed to energize the fault.
	clearings []difference
	// handCloses lists the unlogged closes by hand that were joined to the fault at a trip.
	handCloses []handClose
}

type handClose struct {
	sw        grid.SwitchIndex
	exemption exemption
}

type failedTest struct {
	sw      grid.SwitchIndex
	epoch   uint64
	reached []grid.SegmentIndex
	at      time.Duration
	// outageCount is that of the first of reached.
	outageCount uint32
	// exemptions are those of the moves by hand that preceded the test.
	exemptions []exemption
	// cutOff holds further ones for single segments that it did not reach.
	cutOff map[grid.SegmentIndex][]exemption
}

// NewMonitor returns the Monitor of one simulation.
func NewMonitor(model *grid.Model) *Monitor {
	m := &Monitor{model: model, lastByMessage: map[string]difference{}, suspects: newSuspectState(), segments: make([]segmentState, len(model.Segments))}
	m.firstSeen, m.sensedAt = map[loggedTestKey]testSighting{}, map[testEvent]time.Duration{}
	m.isSourceLost, m.wasSourceLost = make([]bool, len(model.Sources)), make([]bool, len(model.Sources))
	for i := range model.Switches {
		m.switches = append(m.switches, switchState{isClosed: !model.Switches[i].NormallyOpen})
	}
	return m
}

// ObserveRecord takes a record of the plant.
func (m *Monitor) ObserveRecord(record trace.Record) {
	switch sw := m.model.SwitchByID[record.Switch]; record.Type {
	case trace.TypeFault:
		m.faults = append(m.faults, fault{bus: record.Bus, start: record.T})
	case trace.TypeFaultCleared:
		for i := range m.faults {
			m.faults[i].isGone = m.faults[i].isGone || m.faults[i].bus == record.Bus
		}
	case trace.TypeSource:
		source := m.model.SourceByID[record.Source]
		m.isSourceLost[source], m.wasSourceLost[source] = !record.Live, true
		m.updateSupply(record.T, record.Cause, nil)
	case trace.TypeLineTestFailed:
		for _, side := range m.model.Switches[sw].Segments {
			if m.segments[side].isDead {
				reached := m.listJoined(side)
				m.tests = append(m.tests, failedTest{
					sw: sw, epoch: record.Epoch, reached: reached, at: record.T, outageCount: m.segments[side].outageCount,
					exemptions: m.exemptBorderingMoves(reached, record.T), cutOff: m.exemptCutOffSegments(reached),
				})
			}
		}
	case trace.TypeSwitch:
		s := &m.switches[sw]
		var tripCloses []exemption
		if record.Cause == trace.CauseProtection {
			s.trippedAt = record.T
			m.recordHandCloses(sw)
			tripCloses = m.exemptJoinedCloses(sw)
		}
		if s.tripCloses = nil; record.Cause == trace.CauseGrant {
			sides := m.model.Switches[sw].Segments
			s.tripCloses = slices.Concat(m.segments[sides[grid.From]].tripCloses, m.segments[sides[grid.To]].tripCloses)
		}
		s.isClosed, s.cause = record.Position == trace.Closed, record.Cause
		s.isMovedByHand = s.cause == trace.CauseManual || s.isMovedByHand && s.cause != trace.CauseCommand
		if s.cause == trace.CauseManual {
			s.movedByHandAt = record.T
		}
		if s.isClosed {
			s.closeEpoch, s.isCloseUnlogged = max(s.closeEpoch, record.Epoch), s.cause == trace.CauseManual
		}
		m.updateSupply(record.T, record.Cause, tripCloses)
		if sides := m.model.Switches[sw].Segments; record.Cause == trace.CauseProtection {
			s.hasOpenedLoop = !m.segments[sides[grid.From]].isDead && !m.segments[sides[grid.To]].isDead
		}
		if record.Cause == trace.CauseProtection && !m.model.Switches[sw].Remote {
			m.recordBlownFuse(sw, record.T)
		}
	default:
	}
}

// recordHandCloses notes, for each fault whose component is about to lose a supply at tripped, the unlogged closes by hand within that component.
func (m *Monitor) recordHandCloses(tripped grid.SwitchIndex) {
	for i := range m.faults {
		f := &m.faults[i]
		var switches []grid.SwitchIndex
		for _, segment := range m.listJoined(m.model.GetSegmentOfBus(f.bus)) {
			switches = append(switches, m.model.Segments[segment].Switches...)
		}
		for _, sw := range switches {
			if m.switches[sw].isClosed && m.switches[sw].isCloseUnlogged && slices.Contains(switches, tripped) {
				f.handCloses = append(f.handCloses, handClose{sw, m.exemptUntilMoveReported(sw)})
			}
		}
	}
}

// listJoined returns segments and those that closed switches join to them, without entering the segment of a source.
func (m *Monitor) listJoined(segments ...grid.SegmentIndex) []grid.SegmentIndex {
	for next := 0; next < len(segments); next++ {
		for _, sw := range m.model.Segments[segments[next]].Switches {
			if far := m.model.Switches[sw].Across(segments[next]); m.switches[sw].isClosed && m.model.Segments[far].Source == grid.None && !slices.Contains(segments, far) {
				segments = append(segments, far)
			}
		}
	}
	return segments
}

func (m *Monitor) updateSupply(at time.Duration, cause trace.Cause, tripCloses []exemption) {
	isLive := make([]bool, len(m.segments))
	// The bus of a lost source passes on the supply that a closed tie brings to one of its feeders.
	for hasGrown := true; hasGrown; {
		hasGrown = false
		for i := range m.model.Sources {
			joined := m.listJoined(m.model.Sources[i].Segment)
			isFed := !m.isSourceLost[i] ||
				slices.ContainsFunc(joined[1:], func(segment grid.SegmentIndex) bool { return isLive[segment] })
			for index, segment := range joined {
				if !isLive[segment] && (isFed || index == 0) {
					isLive[segment], hasGrown = true, true
				}
			}
		}
	}
	for i := range m.segments {
		s := &m.segments[i]
		if !s.isDead && !isLive[i] {
			s.outageCount++
			if cause == trace.CauseManual { // An open mark may precede its open, so its hold must last.
				s.suppliedHoldMS = 0
			}
			s.lostAt, s.tripCloses, s.isTripped = at, tripCloses, cause == trace.CauseProtection
		} else if s.isDead && isLive[i] {
			s.restoredAt, s.endedOutages = at, append(s.endedOutages, endedOutage{s.lostAt, at})
			s.endedHoldMS = s.draftHoldMS
		}
		s.isDead = !isLive[i]
	}
}

// Check returns a step at which the estimate excluded the truth, or nil. summary and evidence are those of the same run.
func (m *Monitor) Check(summary *audit.Summary, evidence audit.Evidence) error {
	for _, shown := range summary.ShownFaults {
		for _, f := range m.faults {
			if f.bus != shown.Bus || f.start != shown.Start {
				continue
			}
			for _, d := range slices.Backward(f.clearings) {
				if shown.IsShownAt(d.at) && !d.isExempt(evidence) {
					return fmt.Errorf("at %.3f s: the estimate clears the fault on bus %q, which was shown at %.3f s", d.at.Seconds(), f.bus, shown.ShownAt.Seconds())
				}
			}
		}
	}
	for _, d := range m.differences {
		if !d.isExempt(evidence) {
			return fmt.Errorf("at %.3f s: %s", d.at.Seconds(), d.message)
		}
	}
	return nil
}

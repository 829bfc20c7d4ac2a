// Package shadow runs the count rule of package evidence beside the estimator of a simulated leader, on the statuses
// that this leader has received. It compares the two with each other and with the plant, and changes nothing.
package shadow

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/evidence"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// judgementInterval is the longest time between two judgements while the log does not grow.
const judgementInterval = 50 * time.Millisecond

// Monitor implements virtual.Monitor and virtual.ReadingMonitor.
type Monitor struct {
	positions
	plant
	model       *grid.Model
	controllers []controller
	segments    []segmentState
	counters    map[string]uint64
	now         time.Duration
	// judgedAt and version are the time and the log index of the last judgement.
	judgedAt time.Duration
	version  uint64
	// isStopped means that the leader's model has differed from the plant's.
	isStopped   bool
	leaderModel *grid.Model
}

// segmentState holds what the log would hold about one segment.
type segmentState struct {
	comparison
	baselines map[grid.SwitchIndex]evidence.Baseline
	// provedAt is the time of the latest repair report or passed line test.
	provedAt, energizedBy time.Duration
	repairedMS            uint64
	// doubtSince, unless 0, is the time from which only a switch in doubt may have supplied it.
	doubtSince time.Duration
	// clearAt is the latest time at which it was dead with no restriction.
	clearAt time.Duration
	// isLocated holds from EntryLeftOver until a proof or a contradiction. The loss of the evidence does not end it.
	isLocated bool
}

// NewMonitor returns the Monitor of one simulation, whose switches sense a change at most senseTime late.
func NewMonitor(model *grid.Model, senseTime time.Duration) *Monitor {
	m := &Monitor{
		positions: newPositions(model), plant: newPlant(model), model: model, leaderModel: model,
		counters: map[string]uint64{},
	}
	for range model.Switches {
		m.controllers = append(m.controllers, controller{
			tracker: evidence.NewTracker(senseTime), snapshots: map[eventID]snapshot{},
		})
	}
	for range model.Segments {
		m.segments = append(m.segments, segmentState{
			baselines: map[grid.SwitchIndex]evidence.Baseline{},
			provedAt:  evidence.Never, energizedBy: evidence.Never / 4, clearAt: evidence.Never,
		})
	}
	m.setPositions(slices.Clone(m.isClosed), slices.Clone(m.isClosed))
	return m
}

// ObserveLeader implements virtual.Monitor.
func (m *Monitor) ObserveLeader(now time.Duration, leader *term.Term) {
	if leader.Model != m.leaderModel {
		m.leaderModel, m.isStopped = leader.Model, m.isStopped || !haveSameIndexes(m.model, leader.Model)
	}
	if m.isStopped {
		return
	}
	m.now = now
	for sw := range grid.SwitchIndex(len(m.controllers)) {
		if m.model.Switches[sw].Remote {
			m.receiveReport(leader, sw)
		}
	}
	if leader.Draft.Version == m.version && now < m.judgedAt+judgementInterval {
		return
	}
	m.judgedAt, m.version = now, leader.Draft.Version
	m.updatePositions(leader)
	m.judgeLaterals(leader)
	for segment := range grid.SegmentIndex(len(m.segments)) {
		s, isDead := &m.segments[segment], leader.Draft.IsDead(segment)
		if repairedMS := leader.Draft.Segment(segment).RepairedMs; repairedMS > s.repairedMS {
			s.repairedMS, s.provedAt, s.isLocated = repairedMS, max(
				s.provedAt,
				m.convertLogTime(leader, repairedMS),
			), false
			if s.isCompared && s.startedAt < s.provedAt {
				s.clearAt = s.provedAt
			}
		}
		// A segment that may be joined to a source needs no close, and a source has no zone.
		if !isDead || m.mayBeSupplied[segment] || m.isLive[segment] || leader.Draft.Laterals.Contains(segment) {
			s.isLocated = s.isLocated && isDead
			m.endComparison(&s.comparison)
			continue
		}
		m.judgeSegment(leader, segment)
	}
}

func haveSameIndexes(a, b *grid.Model) bool {
	return slices.EqualFunc(a.Switches, b.Switches, func(x, y grid.Switch) bool {
		return x.ID == y.ID && x.Segments == y.Segments && x.Remote == y.Remote
	})
}

// buildZone returns the zone of segment in view, with the baselines that its proofs give.
func (v zoneView) buildZone(segment grid.SegmentIndex) (z evidence.Zone, switches []grid.SwitchIndex) {
	s, settings := &v.segments[segment], &v.leader.Settings
	z.Settings = evidence.Settings{SenseTime: settings.SenseTime, MaxTripTime: settings.GetMaxTripTime()}
	z.Terminals, switches = v.listTerminals(segment, grid.None, nil)
	z.EnergizedBy = s.energizedBy
	for index, sw := range switches {
		t := &z.Terminals[index]
		t.Baseline = s.baselines[sw]
		t.Baseline = t.SettleBefore(s.provedAt, z.Settings)
		// A cabinet that starts within an outage that is already proved has missed nothing.
		if s.clearAt > s.energizedBy && t.Report != nil && len(t.Report.Sides[t.Side].Losses) == 1 {
			t.Baseline = t.SettleAll()
		}
		s.baselines[sw] = t.Baseline
	}
	return z, switches
}

// judgeSegment applies the proofs for a dead segment, and compares the result.
func (m *Monitor) judgeSegment(leader *term.Term, segment grid.SegmentIndex) {
	s := &m.segments[segment]
	present, _ := zoneView{m, leader, m.now}.buildZone(segment)
	z, switches := zoneView{m, leader, min(present.FindEarliestLoss(), m.now)}.buildZone(segment)
	terminals := z.Terminals
	if !slices.ContainsFunc(terminals, func(t evidence.Terminal) bool { return t.Section == 0 }) {
		return
	}
	wasClear := s.clearAt > s.energizedBy
	hasNewLoss := slices.ContainsFunc(terminals, func(t evidence.Terminal) bool {
		return t.Segment == int(segment) && t.Baseline != t.SettleAll()
	})
	reason := z.Judge(int(segment), 0)
	switch {
	case wasClear && (reason == evidence.OutageUnreported || reason == evidence.SwitchSilent) && !hasNewLoss:
		reason = evidence.NoReason
	case s.isLocated && (reason == evidence.HistoryMissing || reason == evidence.SwitchSilent):
		reason = evidence.EntryLeftOver
	case reason == evidence.NoReason:
		s.clearAt = m.now
		for index, sw := range switches {
			if terminals[index].Segment == int(segment) {
				s.baselines[sw] = terminals[index].SettleAll()
			}
		}
	default:
		s.clearAt = evidence.Never
	}
	s.isLocated = reason == evidence.EntryLeftOver || s.isLocated && reason.GetVerdict() == evidence.Incomplete
	m.compareVerdicts(leader, segment, reason, slices.ContainsFunc(terminals, func(t evidence.Terminal) bool {
		return t.IsSilent
	}))
}

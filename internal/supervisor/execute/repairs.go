package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// A repair can be reported before the leader knows of the fault. It is dated on the event clock, and on
// some controllers' clocks, so that the date survives a restart of the replicas or of the controllers.

// ReportRepair records that segment holds no fault.
func (l *Leader) ReportRepair(segment grid.SegmentIndex) {
	clocks := l.readControllerClocks(segment)
	l.draft.UpdateSegment(segment, func(record *statepb.Segment) {
		record.RepairedMs, record.RepairedWallMs, record.Probed = uint64(l.stampLogTime().Milliseconds()), l.draft.ToEventMS(l.now), false
		record.RepairedVersion, record.RepairClocks, record.TripCount = l.draft.Version, clocks, 0
	})
	if l.draft.IsDead(segment) {
		l.setCondition(segment, statepb.Condition_CONDITION_REPAIRED)
		l.wakeSegment(segment)
		for _, sw := range l.model.Segments[segment].Switches {
			l.supplyUnmeasuredSide(sw)
		}
	}
}

// readControllerClocks returns lower bounds on the present time of the boundary controllers of segment, and of a few elsewhere.
func (l *Leader) readControllerClocks(segment grid.SegmentIndex) (clocks []*statepb.ClockReading) {
	for _, sw := range slices.Concat(l.model.Segments[segment].Switches, l.chooseWitnesses()) {
		if link := l.Links.Link(sw); link.IsHeard() {
			clocks = append(clocks, &statepb.ClockReading{Address: uint32(l.model.GetAddress(sw)), Boot: link.Status.Boot, TimeMs: link.ExtrapolateClockMS(l.now)})
		}
	}
	return clocks
}

// hasRepairTime reports a repair that may explain an outage which the leader has yet to learn of.
func hasRepairTime(record *statepb.Segment) bool {
	return record.RepairedWallMs != 0 || len(record.RepairClocks) > 0
}

// getRepairTime returns a lower bound on the local time of the segment's last repair report.
func (l *Leader) getRepairTime(segment grid.SegmentIndex) time.Duration {
	record, bound := l.draft.Segment(segment), state.Never
	if record.RepairedWallMs != 0 {
		return l.now - telemetry.Lengthen(l.now-l.draft.FromEventMS(record.RepairedWallMs))
	}
	for _, clock := range record.RepairClocks {
		if sw := l.model.FindSwitchAt(int(clock.Address)); sw != grid.None {
			bound = max(bound, l.Links.Link(sw).BoundLocalTime(clock.Boot, clock.TimeMs))
		}
	}
	return bound
}

// IsRepaired also accepts a repair that was reported before the leader knew of the
// outage, if a status proves that the fault began first.
func (e evidence) IsRepaired(segment grid.SegmentIndex) bool {
	record := e.draft.Segment(segment)
	if record.Condition == statepb.Condition_CONDITION_REPAIRED || !hasRepairTime(record) {
		return record.Condition == statepb.Condition_CONDITION_REPAIRED
	}
	repairedAt := e.getRepairTime(segment)
	// Segments that silent sectionalizers join lost supply together.
	for _, member := range e.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return e.draft.IsClosed(sw) && e.draft.IsDead(far) && e.isSilent(sw) && !e.model.Switches[sw].IsProtective()
	}, segment).Segments {
		for _, sw := range e.model.Segments[member].Switches {
			_, ok := e.getDeadTerminal(sw, member)
			if ok && e.Links.Link(sw).LostBefore[e.model.Switches[sw].SideOf(member)]-e.Settings.TripTime < repairedAt {
				return true
			}
		}
	}
	return false
}

func (e evidence) IsRepairedSinceClose(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	return e.IsRepaired(segment) && e.draft.Segment(segment).RepairedVersion > e.draft.Switch(sw).Pending.GetEpoch()
}

// expireRepairTime follows a status that showed segment live. Any later outage follows the repair, whatever happens to the clocks.
func (l *Leader) expireRepairTime(segment grid.SegmentIndex, liveAfter time.Duration) {
	if hasRepairTime(l.draft.Segment(segment)) && liveAfter > l.getRepairTime(segment) {
		l.draft.UpdateSegment(segment, func(record *statepb.Segment) { record.RepairedWallMs, record.RepairClocks = 0, nil })
	}
}

// discardRepairEventTimes follows a gap in the event clock, after which a repair could seem later than it was.
func (l *Leader) discardRepairEventTimes() {
	for i := range l.model.Segments {
		if segment := grid.SegmentIndex(i); l.draft.Segment(segment).RepairedWallMs != 0 {
			l.draft.UpdateSegment(segment, func(record *statepb.Segment) { record.RepairedWallMs = 0 })
		}
	}
}

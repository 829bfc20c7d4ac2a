package audit

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// scheduleOrders makes each switching order cover its zones from the sending of its opening until the
// answer to its end. A zone is that of the opening, with its blown fuses closed.
func (r *replay) scheduleOrders() {
	covered := map[string][]grid.SegmentIndex{}
	count := func(segments []grid.SegmentIndex, change int) {
		for _, segment := range segments {
			r.segments[segment].openOrderCount += change
			r.notifySegment(segment)
		}
	}
	isClosed := func(index grid.SwitchIndex) bool { return r.switches[index].closed || r.isFuse(index) }
	for i := range r.records {
		switch record := &r.records[i]; {
		case record.Type != trace.TypeOrder:
		case record.State == trace.OrderOpen:
			r.setTimer(record.SentT, func() {
				zone := r.listZone(r.model.GetSegmentOfBus(record.Bus), isClosed)
				covered[record.ID] = append(covered[record.ID], zone...)
				count(zone, +1)
			})
		default:
			r.setTimer(record.T, func() {
				count(covered[record.ID], -1)
				delete(covered, record.ID)
			})
		}
	}
}

// isCoveredByOrder reports that the open_order event certainly covers one of segments. The supervisor's zones follow
// the recorded positions, so only a switch that nothing has moved or marked extends them.
func (r *replay) isCoveredByOrder(event *scenario.Event, segments []grid.SegmentIndex) bool {
	isJoint := func(index grid.SwitchIndex) bool {
		state := &r.switches[index]
		return state.closed && state.movedAt == -forever && state.markedAt == 0 && !state.isMarkedOpen
	}
	for _, index := range event.ResolveSwitches(r.model) {
		for _, side := range r.model.Switches[index].Segments {
			isAffected := func(member grid.SegmentIndex) bool { return slices.Contains(segments, member) }
			if slices.ContainsFunc(r.listZone(side, isJoint), isAffected) {
				return true
			}
		}
	}
	return false
}

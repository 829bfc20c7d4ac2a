package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// GetOrderingWindow returns the time within which no sensor orders events at two switches. Each senses
// its own event up to sense_ms late, and likewise the loss of voltage that relates their clocks.
// The clocks count milliseconds, and drift apart.
func GetOrderingWindow(s *scenario.Scenario) time.Duration {
	const clockError = 10 * time.Millisecond
	return 4*scenario.Milliseconds(s.Switching.SenseMS) + clockError
}

// reorderMove makes a closed switch open during a test at time t in a, if a move
// that nobody commanded is so close to the test that it could lie on its other side.
func (r *replay) reorderMove(a *alternative, index grid.SwitchIndex, t time.Duration) {
	for _, move := range r.history.moves[index] {
		if move.Cause != trace.CauseCommand && move.T <= r.now && (move.T-t).Abs() <= GetOrderingWindow(r.scenario) {
			movedAt := t - orderingStep
			if move.Position == trace.Closed {
				movedAt = t + orderingStep
			}
			a.reordered = append(a.reordered, unreportedEvent{index, t, FactMoveTime})
			a.facts = append(a.facts, SwitchFact{move.Switch, movedAt.Seconds(), FactMoveTime})
			return
		}
	}
}

// reorderRepairs makes each repair of segments precede the added fault in a, if it followed that fault's start,
// and either preceded the trip or test at time t, or followed it so soon that its report could overtake that event's.
func (r *replay) reorderRepairs(a *alternative, segments []grid.SegmentIndex, t time.Duration) {
	substation := r.model.Switches[r.model.Segments[segments[0]].Switches[0]].Substation
	radio := r.scenario.Radio.ResolveSubstation(r.model.Substations[substation].ID)
	window := scenario.Milliseconds(radio.UplinkMS.P99) + GetOrderingWindow(r.scenario)
	a.earlierRepairs = slices.DeleteFunc(slices.Clone(segments), func(segment grid.SegmentIndex) bool {
		repairedAt := max(r.segments[segment].repairedAt, r.segments[segment].repairReportedAt)
		return repairedAt < a.addedFault.start || (repairedAt > t+window && !r.isCutOffAcrossMajorityLoss(segment, interval{t + window, repairedAt}))
	})
}

// isCutOffAcrossMajorityLoss reports whether no switch of the segment had an uplink throughout
// period, and the majority was lost during that silence. Nothing then relates the replicas' clocks to theirs.
func (r *replay) isCutOffAcrossMajorityLoss(segment grid.SegmentIndex, period interval) bool {
	silence := intervalSet{{-forever, forever}}
	for _, index := range r.model.Segments[segment].Switches {
		silence = silence.intersect(r.timeline.switches[index].noUplink)
	}
	return slices.ContainsFunc(silence, func(s interval) bool {
		return s.start <= period.start && s.end >= period.end && r.timeline.majority.lost.overlaps(s.start, min(s.end, r.now))
	})
}

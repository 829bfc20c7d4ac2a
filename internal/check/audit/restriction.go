package audit

import (
	"fmt"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// restriction is an accepted mode, stop of closing or do-not-operate tag.
type restriction struct {
	*write
	event *scenario.Event
	// mayEndAt is when the first write that could replace it was sent.
	mayEndAt time.Duration
}

// appliesTo reports whether a command was certainly released under the restriction. An
// epoch and a write's version are positions in one log. Without a version, only time proves the order.
func (x *restriction) appliesTo(epoch uint64, commandT, commandLifetime time.Duration) bool {
	isLater := commandT > x.answeredAt+commandLifetime || (x.version != 0 && epoch > x.version && commandT >= x.sentAt)
	return isLater && commandT < x.mayEndAt
}

// automaticMove is a commanded move or a line test that no operator asked for.
type automaticMove struct {
	*trace.Record
	index   grid.SwitchIndex
	isClose bool
	// affected holds the segments that it energized, tested or interrupted.
	affected []grid.SegmentIndex
	// supplier is the feeder that gained or lost their load, or was to gain it, or None.
	supplier grid.FeederIndex
}

// checkRestrictions checks an automatic move against what operators and crews have forbidden.
// affected begins beside the switch. What only an unreported close by hand joined to that does not count.
func (r *replay) checkRestrictions(index grid.SwitchIndex, record *trace.Record, affected []grid.SegmentIndex) {
	r.checkReturnScope(index, record)
	move := automaticMove{Record: record, index: index, isClose: record.Position != trace.Open, supplier: grid.None}
	if len(affected) > 0 {
		reported := r.undoMoves(r.listUnreportedMoves(r.getAdmissionTime(index, record)))
		intended := r.collectComponent(affected[0], reported)
		move.affected = slices.DeleteFunc(slices.Clone(affected), func(segment grid.SegmentIndex) bool { return !slices.Contains(intended, segment) })
		_, move.supplier = r.findSupplyIn(reported, r.model.Switches[index].Across(affected[0]))
	}
	if stops := r.timeline.operations.gridStops.getSuffix(r.getCommandTime(index, record)); move.isClose &&
		len(stops) > 0 && stops[0].start < r.getAdmissionTime(index, record) {
		r.summary.addViolation(ForbiddenMove, r.now, []string{record.Switch, record.Plan},
			"plan %s operated switch %q, although a lost transmission grid had stopped closing by t=%.3f",
			record.Plan, record.Switch, stops[0].start.Seconds())
		return
	}
	for _, x := range r.timeline.operations.restrictions {
		if !x.appliesTo(record.Epoch, r.getCommandTime(index, record), r.getCommandLifetime(index)) {
			continue
		}
		if reason := r.explainRestriction(x.event, move); reason != "" {
			r.summary.addViolation(ForbiddenMove, r.now, []string{record.Switch, record.Plan},
				"plan %s operated switch %q, although %s since t=%.3f", record.Plan, record.Switch, reason, x.answeredAt.Seconds())
			return
		}
	}
}

// explainRestriction returns how event forbids move, or "".
func (r *replay) explainRestriction(event *scenario.Event, move automaticMove) string {
	switch {
	case event.Action == scenario.ActionStopClosing && move.isClose:
		return "automatic closing was stopped"
	case event.Action == scenario.ActionTagSwitch && slices.Contains(event.Switches, move.Switch):
		return "it was under a do-not-operate tag"
	case event.Action == scenario.ActionOpenOrder && r.isCoveredByOrder(event, move.affected):
		return "a switching order covered a segment that it reached"
	case event.Action == scenario.ActionSetMode && r.isForbiddenByMode(event, move):
		return fmt.Sprintf("mode %s was in force", event.Mode)
	}
	return ""
}

func (r *replay) isForbiddenByMode(event *scenario.Event, move automaticMove) bool {
	hasMode := func(segment grid.SegmentIndex) bool {
		return coversFeeder(r.model, event, r.model.Segments[segment].Feeder)
	}
	s, feeders := &r.model.Switches[move.index], r.model.ListSwitchFeeders(move.index)
	isOnFeeder := coversFeeder(r.model, event, feeders[grid.From]) || coversFeeder(r.model, event, feeders[grid.To])
	affectsFeeder := slices.ContainsFunc(move.affected, hasMode)
	isReturnToNormal := r.isCoveredByReturn(move.index, move.Record)
	switch {
	case !isOnFeeder && !affectsFeeder && !coversFeeder(r.model, event, move.supplier):
		return false
	case event.Mode == modeAdvisory:
		return (!isReturnToNormal || r.restoresAcrossTie(move)) && !r.isApproved(move)
	case event.Mode == modeSupplyOnly:
		return affectsFeeder || (isOnFeeder && !s.NormallyOpen) || (!move.isClose && !isReturnToNormal)
	}
	return true
}

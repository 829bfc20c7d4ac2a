package observe

import (
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/position"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/switchio"
)

// recordSequence logs whether sw is in a reclosing sequence. Every sequence begins with an event, so a status that
// lacks a logged event is ignored. Any other can only be wrong by showing a sequence that has ended.
func (o *Observer) recordSequence(sw grid.SwitchIndex, status *fieldlink.Status) {
	defer o.noteDeadTime(sw)
	record, isInSequence := o.Draft.Switch(sw), status.Equipment.Reclose == switchio.RecloseInSequence
	if isInSequence {
		o.noteSeenDeadTime(sw, status)
	}
	if isInSequence == record.InSequence || !o.IsLogged(sw) && !isInSequence ||
		status.Cabinet == record.Cabinet && status.Sequence < record.Sequence ||
		record.Inferred != nil && o.Links.Link(sw).SampledAfter < o.ToLocalTime(record.Inferred.LogTimeMs) {
		return
	}
	if !isInSequence && !o.settleLockout(sw, status) {
		return
	}
	if !isInSequence {
		delete(o.seenDeadTimes, sw)
	}
	o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.InSequence = isInSequence })
	if !o.Draft.IsClosed(sw) && !isInSequence {
		o.noteFreedCapacity(sw)
	}
	o.WakeSwitch(sw)
	for _, side := range o.Model.Switches[sw].Segments {
		if !o.Draft.IsDead(side) && o.Model.Segments[side].Source == grid.None && o.Draft.IsClosed(sw) {
			o.WakeSupplied(side)
		}
	}
}

// inferPosition is position.Infer, except that a switch that recloses counts as open only with no shot left.
// Fault current that it has cleared proves nothing, since it may have reclosed since.
func inferPosition(t *termView, l *timeline.Timeline, sw grid.SwitchIndex) position.Inference {
	inference, record := position.Infer(l, sw), t.Draft.Switch(sw)
	isNeverClosed := inference.HasStayedOpen && !record.Closed && !record.InSequence
	if t.Model.Switches[sw].HasReclosing() && inference.Position == position.Open && !isNeverClosed &&
		(inference.IsByPassage || t.BoundLastShot(sw) == term.NoDeadline) {
		inference.Position = position.Unknown
	}
	return inference
}

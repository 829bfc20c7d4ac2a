package observe

import (
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
)

// recordSequence logs whether sw is in a reclosing sequence. Every sequence begins with an event, so a status that
// lacks a logged event is ignored. Any other can only be wrong by showing a sequence that has ended.
func (o *Observer) recordSequence(sw grid.SwitchIndex, status *fieldlink.Status) {
	record, isInSequence := o.Draft.Switch(sw), status.Equipment.Reclose == switchio.RecloseInSequence
	if isInSequence == record.InSequence || !o.IsLogged(sw) && !isInSequence ||
		status.Cabinet == record.Cabinet && status.Sequence < record.Sequence ||
		record.Inferred != nil && o.Links.Link(sw).SampledAfter < o.ToLocalTime(record.Inferred.LogTimeMs) {
		return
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

// inferPosition is the estimator's inference, with two exceptions. A switch that recloses counts as open only with no
// shot left. And a dead feeder does not prove its breaker open if the source has been dead too.
func inferPosition(t *term.Term, e *estimate.Estimate, sw grid.SwitchIndex) estimate.Inference {
	inference, record := e.InferPosition(sw), t.Draft.Switch(sw)
	isNeverClosed := inference.HasStayedOpen && !record.Closed && !record.InSequence
	if t.Model.Switches[sw].HasReclosing() && inference.Position == estimate.Open && !isNeverClosed &&
		t.BoundLastShot(sw) == term.NoDeadline {
		inference.Position = estimate.Unknown
	}
	if feeder := t.Model.Switches[sw].Heads; feeder != grid.None && inference.Position == estimate.Open &&
		t.HasSourceOutage(t.Model.Feeders[feeder].Source) {
		inference.Position = estimate.Unknown
	}
	return inference
}

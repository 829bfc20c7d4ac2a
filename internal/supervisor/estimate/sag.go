package estimate

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// A fault sags the voltage of its whole source, so a sag alone does not tell a blown fuse from a person's open.

// mayHaveUnrelatedSag reports that switches with no controller bound the loss of zone, that no indicator in or before it has flagged fault
// current although each works, and that another fault explains the sag or a closed switch sensed the loss with none.
func (e *Estimate) mayHaveUnrelatedSag(l *loss, zone *lossZone) bool {
	if len(zone.boundary) == 0 || slices.ContainsFunc(zone.boundary, func(b *border) bool { return b.device.Remote || b.far != nil }) ||
		containsBorder(zone.members, func(b border) bool { return b.hasTripped || len(b.passages) > 0 }) {
		return false
	}
	if slices.ContainsFunc(e.listSupplyingTerminals(zone), func(t terminal) bool {
		return t.device.Remote && t.mayBeClosed() && (t.IsSilent || t.HasBadIndicator ||
			e.isCompleteBeyond(t.switchState, e.getLossStamp(l)) && !e.isRecordedAround(t.switchState, e.getLossStamp(l)))
	}) || containsBorder(zone.members, func(b border) bool { return b.device.Remote && b.mayHaveTrippedUnreported() }) || e.hasCoincidentFaultCurrent(l, zone) {
		return false
	}
	return slices.ContainsFunc(zone.members, e.hasNoSag) ||
		slices.ContainsFunc(zone.boundary, func(b *border) bool { return e.hasFaultOnSource(l, b.getFarSegment()) })
}

// hasFaultOnSource reports fault current, on a feeder of the normal source of segment, whose sag may have been sensed together with l.
func (e *Estimate) hasFaultOnSource(l *loss, segment grid.SegmentIndex) bool {
	source := e.model.Segments[segment].Source
	if feeder := e.model.Segments[segment].Feeder; feeder != grid.None {
		source = e.model.Feeders[feeder].Source
	}
	return slices.ContainsFunc(e.model.Sources[source].Feeders, func(feeder grid.FeederIndex) bool {
		return slices.ContainsFunc(e.model.Feeders[feeder].Switches, func(sw grid.SwitchIndex) bool {
			// A sag is sensed up to SenseTime late, and then counts for SenseTime.
			return e.hasFaultCurrentAt(terminal{e.getSwitch(sw), grid.From}, l, 2*e.settings.SenseTime)
		})
	})
}

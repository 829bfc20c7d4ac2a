package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// Fault current that passes a switch and leaves it live was cleared by a recloser beyond it. If
// that recloser is silent and nothing measures behind it, the passage is the only sign of the outage.

// livePassage bounds the local time of such a passage.
type livePassage struct{ after, before time.Duration }

// inferSilentTrip logs the trip of a silent recloser that alone can explain a passage in the status of sw.
func (l *Leader) inferSilentTrip(sw grid.SwitchIndex, link *telemetry.Link) {
	for side, ageMs := range [2]uint32{link.Status.FromPassageMs, link.Status.ToPassageMs} {
		if ageMs == 0 {
			continue
		}
		age := telemetry.FromMilliseconds(uint64(ageMs))
		passage := livePassage{link.SampledAfter - telemetry.Lengthen(age) - expiryMargin, link.ReceivedAt - telemetry.Shorten(age) + expiryMargin}
		region := l.walker.WalkClosed(func(other grid.SwitchIndex) bool { return other != sw && l.draft.IsClosed(other) }, l.model.Switches[sw].Segments[side])
		if region.IsSupplied() || region.HasLoop {
			continue
		}
		recloser := l.findTripByExclusion(sw, region, passage)
		if recloser == grid.None {
			recloser = l.findTripByLoss(region, passage)
		}
		if recloser != grid.None && !l.isLiveBehind(recloser, passage.before) {
			l.Counters["trip_proved_by_passage"]++
			l.recordInferredOpen(recloser)
		}
	}
}

// findTripByExclusion returns the only recloser that can have cleared the fault current that entered
// region through entry, or grid.None. Nothing beyond entry may have been switched since.
func (l *Leader) findTripByExclusion(entry grid.SwitchIndex, region topology.Component, passage livePassage) grid.SwitchIndex {
	candidate := grid.SwitchIndex(grid.None)
	for _, segment := range region.Segments {
		if l.draft.SegmentTimes(segment).EnergizedBefore > passage.after {
			return grid.None
		}
		for _, sw := range l.model.Segments[segment].Switches {
			switch {
			case l.draft.IsInDoubt(sw) || l.draft.Switch(sw).Pending != nil || l.draft.SwitchTimes(sw).OpenedBefore > passage.after:
				return grid.None
			case sw == entry || sw == candidate || !l.model.Switches[sw].IsProtective() || l.isTripExcluded(sw, passage):
			case candidate != grid.None || !l.isSilent(sw) || !l.draft.IsClosed(sw):
				return grid.None
			default:
				candidate = sw
			}
		}
	}
	return candidate
}

// findTripByLoss returns the only recloser on the path to a segment of region that
// lost voltage at the passage, if it is silent, or grid.None.
func (l *Leader) findTripByLoss(region topology.Component, passage livePassage) grid.SwitchIndex {
	for _, segment := range region.Segments {
		if !l.draft.IsDead(segment) || l.Links.LostAfter(segment) < passage.after || l.Links.LostAfter(segment) > passage.before {
			continue
		}
		var reclosers []grid.SwitchIndex
		isUnswitched := true
		for _, sw := range l.walker.TracePath(region, segment) {
			isUnswitched = isUnswitched && l.draft.Switch(sw).Pending == nil && l.draft.SegmentTimes(segment).EnergizedBefore < passage.after
			segment = l.model.Switches[sw].Across(segment)
			if l.model.Switches[sw].IsProtective() {
				reclosers = append(reclosers, sw)
			}
		}
		if isUnswitched && len(reclosers) == 1 && l.isSilent(reclosers[0]) {
			return reclosers[0]
		}
	}
	return grid.None
}

// isTripExcluded reports that the protective switch sw did not trip at the passage.
func (l *Leader) isTripExcluded(sw grid.SwitchIndex, passage livePassage) bool {
	link, segments := l.Links.Link(sw), l.model.Switches[sw].Segments
	if link.SampledAfter <= passage.before {
		return !l.draft.IsClosed(sw) && l.isSilent(sw)
	}
	if link.Has(fieldpb.Flag_FLAG_CLOSED) {
		return !l.hasUnloggedOutage(sw, segments[grid.From]) && !l.hasUnloggedOutage(sw, segments[grid.To])
	}
	// A crew may have closed it onto the fault.
	return !link.Has(fieldpb.Flag_FLAG_TRIPPED) || link.ReceivedAt-telemetry.Shorten(telemetry.FromMilliseconds(link.Status.MovedMs)) < passage.after
}

// hasUnloggedOutage reports that sw shows segment live after an outage other than the log's last.
func (l *Leader) hasUnloggedOutage(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	terminal := l.getTerminal(sw, segment)
	return terminal.Live && terminal.LossNumber != 0 && !l.containsLoss(l.getLastColdLoad(segment).GetLosses(), sw, terminal)
}

// isLiveBehind reports that a segment which sw supplies was measured live after a time.
func (l *Leader) isLiveBehind(sw grid.SwitchIndex, after time.Duration) bool {
	return slices.ContainsFunc(l.findInterrupted(sw), func(segment grid.SegmentIndex) bool {
		return slices.ContainsFunc(l.model.Segments[segment].Switches, func(boundary grid.SwitchIndex) bool {
			return l.Links.Link(boundary).SampledAfter > after && l.getTerminal(boundary, segment).Live
		})
	})
}

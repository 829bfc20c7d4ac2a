package execute

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// A crew may close a switch whose controller is silent. The segments that it supplies are
// then live with no supply in the log, and no plan can use them until the switch is identified.

// inferSilentSupplies logs the silent switches that must be supplying the live neighbours of a dead area.
func (l *Leader) inferSilentSupplies(area []grid.SegmentIndex) {
	for _, segment := range area {
		for _, sw := range l.model.Segments[segment].Switches {
			live := l.model.Switches[sw].Across(segment)
			if l.holdsFault(segment) || l.draft.IsDead(live) || l.hasLoggedSupply(live) {
				continue
			}
			if supplier := l.findSilentSupplier(live); supplier != grid.None {
				l.Counters["close_proved_by_supply"]++
				if l.draft.Switch(supplier).Pending != nil {
					l.setStepState(supplier, statepb.StepState_STEP_STATE_DONE, "") // An open, whose position was read back.
				}
				l.recordInferredClose(supplier)
				l.segmentTimers.schedule(segment, l.now)
			}
		}
	}
}

// hasLoggedSupply reports that switches that may be closed lead from segment to a source.
func (l *Leader) hasLoggedSupply(segment grid.SegmentIndex) bool {
	return l.model.Segments[segment].Source != grid.None || l.walker.FindSupplyPath(l.draft.MayBeClosed, segment) != nil
}

// findSilentSupplier returns the only switch that can be supplying an unsupplied live segment, or grid.None.
// Every other switch to a segment that may be live must have shown itself open since the segment was logged as live.
func (l *Leader) findSilentSupplier(live grid.SegmentIndex) grid.SwitchIndex {
	members := l.walker.WalkClosed(l.draft.MayBeClosed, live).Segments
	liveAt, isReportedLive := l.draft.SegmentTimes(live).EnergizedBefore, false
	var candidates []grid.SwitchIndex
	for _, member := range members {
		for _, sw := range l.model.Segments[member].Switches {
			far, isReported := l.model.Switches[sw].Across(member), l.Links.Link(sw).SampledAfter > liveAt && !l.isSilent(sw)
			isReportedLive = isReportedLive || member == live && isReported && l.getTerminal(sw, member).Live
			if !isReported && (!l.draft.IsDead(far) || !l.isMeasured(far)) && !slices.Contains(members, far) {
				candidates = append(candidates, sw)
			}
		}
	}
	if !isReportedLive || len(candidates) != 1 {
		return grid.None
	}
	device := &l.model.Switches[candidates[0]]
	if !device.Remote || !l.isSilent(candidates[0]) || l.isUnderWay(candidates[0]) || !slices.ContainsFunc(device.Segments[:], l.hasLoggedSupply) {
		return grid.None
	}
	return candidates[0]
}

// recordInferredClose logs as closed a silent switch that was open or in doubt.
func (l *Leader) recordInferredClose(sw grid.SwitchIndex) {
	l.Logger.Debug("switch inferred closed", "switch", l.model.Switches[sw].ID)
	l.draft.UpdateSwitch(sw, func(record *statepb.Switch) {
		record.Closed, record.Pending, record.Unverified, record.Tripped, record.Held = true, nil, false, false, false
		record.InferredClosed = true
		record.Reading = max(record.Reading, l.Links.Link(sw).Status.Reading)
	})
}

package estimate

import (
	"cmp"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// Fault location omits the ordinary laterals, so its cost does not depend on their number: their segments have no
// terminals and no losses. A lateral's supply follows from its anchor's and from the recorded positions. Its verdict
// follows from what is logged against it: a finding, a failed test, or a lateral incident.

// listLateralTerminals returns the terminals of s at the switches of ordinary laterals.
func (e *Estimate) listLateralTerminals(s *segmentState) []terminal {
	switches := e.model.Segments[s.index].Switches
	if s.lateralTerminals == nil && len(e.settings.Laterals.ListOuterSwitches(e.model, s.index)) < len(switches) {
		for _, sw := range switches {
			if device := &e.model.Switches[sw]; e.settings.Laterals.ContainsSwitch(device) {
				s.lateralTerminals = append(s.lateralTerminals, terminal{e.getSwitch(sw), device.SideOf(s.index)})
			}
		}
	}
	return s.lateralTerminals
}

// hasLaterals reports the anchor of an ordinary lateral. Its fuse may have cleared any current that reached segment.
func (e *Estimate) hasLaterals(segment grid.SegmentIndex) bool {
	return len(e.settings.Laterals.ListSegments(segment)) > 0
}

func (e *Estimate) containsAnchor(losses []*loss) bool {
	return slices.ContainsFunc(losses, func(l *loss) bool { return e.hasLaterals(l.segment.index) })
}

func (e *Estimate) hasSwitchAbove(lateral grid.SegmentIndex, isMatch func(*switchState) bool) bool {
	return e.settings.Laterals.HasSwitchAbove(e.model, lateral, func(sw grid.SwitchIndex) bool {
		return isMatch(e.getSwitch(sw))
	})
}

// mayHoldLateralFault reports that segment may hold the fault of a lateral incident, and that a
// supply through the switches for which isOnPath holds may reach that fault.
//
// If the fault is there, its candidate has opened. That switch stops the supply until a person closes it.
func (e *Estimate) mayHoldLateralFault(segment grid.SegmentIndex, isOnPath func(*switchState) bool) bool {
	record := e.records.GetSegmentRecord(segment)
	return slices.ContainsFunc(record.Candidates, func(c Candidate) bool {
		return c.IsMarked || !isOnPath(e.getSwitch(c.Switch))
	}) || e.hasSwitchAbove(segment, func(s *switchState) bool {
		return s.Sighting != nil && s.Sighting.IsUnexamined &&
			record.RepairedAt < cmp.Or(s.Sighting.LastOpenAt, s.Sighting.LogTime)
	})
}

// isReachedPastBlownFuse reports that a fault is located in segment by its blown fuse, and that a supply need not pass
// that fuse.
func (e *Estimate) isReachedPastBlownFuse(segment grid.SegmentIndex, isOnPath func(*switchState) bool) bool {
	return slices.ContainsFunc(e.records.GetSegmentRecord(segment).Candidates, func(c Candidate) bool {
		return c.HasBlown && !isOnPath(e.getSwitch(c.Switch))
	})
}

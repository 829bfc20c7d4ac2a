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

// passesSupply reports a switch that is known to be closed, and that has not blown since.
func (s *switchState) passesSupply() bool { return s.isKnownClosed() && !s.HasBlown }

func (e *Estimate) isLateralDead(lateral grid.SegmentIndex) bool {
	return e.IsDead(e.settings.Laterals.GetAnchor(lateral)) ||
		e.hasSwitchAbove(lateral, func(s *switchState) bool { return !s.passesSupply() })
}

// hasOwnOutage reports that a switch of its lateral may have cut a segment off, at a time that nothing recorded.
func (e *Estimate) hasOwnOutage(lateral grid.SegmentIndex) bool {
	return e.hasSwitchAbove(lateral, func(s *switchState) bool { return s.Sighting != nil || s.HasBlown })
}

// mayAwaitClose reports that a switch of its lateral was marked closed after an open. The mark may precede the close.
func (e *Estimate) mayAwaitClose(lateral grid.SegmentIndex) bool {
	return e.hasSwitchAbove(lateral, func(s *switchState) bool { return s.Sighting != nil && s.Sighting.LastOpenAt != 0 })
}

// ListExaminers returns the controllers that may flag fault current toward sw, a marked switch of an ordinary lateral.
// awaited lists those that have yet to show whether any preceded the mark.
func (e *Estimate) ListExaminers(sw grid.SwitchIndex) (all, awaited []grid.SwitchIndex) {
	s := e.getSwitch(sw)
	anchor := e.settings.Laterals.GetAnchor(s.device.Segments[grid.From])
	zone, _ := e.walk(anchor, func(t terminal) bool { return !t.device.Remote && e.mayJoin(t) })
	for _, member := range zone {
		for _, t := range member.terminals {
			if !t.device.Remote || !e.mayJoin(t) && !slices.ContainsFunc(t.Events, isClosedEvent) {
				continue
			}
			if all = append(all, t.index); !e.isCompleteBeyond(t.switchState, getLogStamp(s.Sighting.LogTime)) ||
				e.hasUnexaminedPassage(t) {
				awaited = append(awaited, t.index)
			}
		}
	}
	return all, awaited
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

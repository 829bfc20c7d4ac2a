package advice

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// The causes of a RepairObstacle that are no cause of an outage.
const (
	CauseRadio  = "radio"
	CauseSwitch = "switch"
)

// RepairObstacle is something other than a repair that a restoration needs. The zero value is none.
type RepairObstacle struct {
	Cause string
	// Phrase is a noun phrase. If Element is set, the elements of all obstacles with that phrase follow it.
	Phrase, Element string
}

// FindSegmentObstacle returns what keeps a dead segment from automatic restoration once all faults are repaired.
// The tag and the hold of a faulted one end with the work.
func (a *Advisor) FindSegmentObstacle(segment grid.SegmentIndex) RepairObstacle {
	switch id := a.model.SegmentID(segment); {
	case a.current.IsUnderOrder(segment):
		return RepairObstacle{Cause: CauseOrder, Phrase: "the end of " + NameOrder(a.current.FindSegmentOrder(segment))}
	case a.current.SegmentMode(segment) > state.Advisory:
		return a.describeModeObstacle("a change of mode, since ", segment)
	case a.holdsFault(segment):
	case a.current.IsSegmentTagged(segment):
		return RepairObstacle{CauseTagged, "the release of the tags on", id}
	case a.current.NeedsRelease(segment):
		return RepairObstacle{CauseHeld, "the release of the hold on", id}
	}
	return RepairObstacle{}
}

// FindSwitchObstacle returns why no automatic plan moves sw, unless that is only its lack of a controller.
func (a *Advisor) FindSwitchObstacle(sw grid.SwitchIndex) RepairObstacle {
	device := &a.model.Switches[sw]
	reason := a.findPlanObstacle(sw, !a.current.IsClosed(sw))
	if reason == nil && !a.current.IsClosed(sw) {
		reason = a.findSupplyTag(sw)
	}
	switch {
	case device.Heads != grid.None && a.current.IsSourceLost(a.model.Feeders[device.Heads].Source):
		source := &a.model.Sources[a.model.Feeders[device.Heads].Source]
		return RepairObstacle{CauseSourceLost, "the return of source", source.ID}
	case reason == nil || !device.Remote:
		return RepairObstacle{}
	case a.isUnpowered(sw):
		return RepairObstacle{CauseSwitch, "power for the cabinet of", device.ID}
	case a.isSilent(sw):
		return RepairObstacle{CauseRadio, "the radio of", device.ID}
	case reason.Cause == CauseHeld:
		return RepairObstacle{CauseHeld, "the release of the hold on", device.ID}
	case reason.Cause == CauseMode:
		return RepairObstacle{Cause: CauseMode, Phrase: "a change of mode, since " + reason.Detail}
	default:
		return RepairObstacle{Cause: CauseSwitch, Phrase: "switch " + device.ID + ", since " + reason.Detail}
	}
}

// FindReleaseObstacle returns what a plan that supplies segment would wait for.
func (a *Advisor) FindReleaseObstacle(segment grid.SegmentIndex) RepairObstacle {
	switch {
	case a.current.Policy().ClosingStopped:
		return RepairObstacle{Cause: CauseStopped, Phrase: "the resumption of automatic closing"}
	case a.current.SegmentMode(segment) == state.Advisory:
		return a.describeModeObstacle("an approval, since ", segment)
	}
	return RepairObstacle{}
}

func (a *Advisor) describeModeObstacle(prefix string, segment grid.SegmentIndex) RepairObstacle {
	return RepairObstacle{Cause: CauseMode, Phrase: prefix + a.explainMode(segment).Detail}
}

package advice

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// listSuppliedWith returns held, and the dead segments with no hold of their own, such as laterals, that closed
// switches join to them.
func (a *Advisor) listSuppliedWith(held []grid.SegmentIndex) []grid.SegmentIndex {
	return a.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return a.current.IsClosed(sw) && !a.current.HasBlown(sw) && a.current.IsDead(far) &&
			!a.current.NeedsRelease(far) && a.model.Segments[far].Feeder != grid.None
	}, held...).Segments
}

// warnOfRemainingHolds names the held switches beside segments that are not among releasedSwitches.
func (a *Advisor) warnOfRemainingHolds(
	segments []grid.SegmentIndex, releasedSwitches []grid.SwitchIndex,
) (effects Effects) {
	slices.Sort(segments)
	for _, segment := range slices.Compact(segments) {
		for _, sw := range a.model.Segments[segment].Switches {
			far := a.model.Switches[sw].Across(segment)
			if a.current.Switch(sw).Held && a.current.NeedsRelease(far) && !slices.Contains(releasedSwitches, sw) {
				effects = append(effects, buildNote("Switch %s stays held until %s is released too.",
					a.model.Switches[sw].ID, a.model.SegmentID(far))...)
			}
		}
	}
	return effects
}

// listCutOff returns the segments on each side of sw that reach no source without it, or only lost ones.
func (a *Advisor) listCutOff(sw grid.SwitchIndex) (segments []grid.SegmentIndex) {
	isOtherClosed := func(other grid.SwitchIndex) bool { return other != sw && a.current.IsClosed(other) }
	hasLiveSource := func(breaker grid.SwitchIndex) bool {
		return !a.current.IsSourceLost(a.model.Feeders[a.model.Switches[breaker].Heads].Source)
	}
	for _, side := range a.model.Switches[sw].Segments {
		if a.model.Segments[side].Source != grid.None || slices.Contains(segments, side) {
			continue
		}
		if component := a.walker.WalkClosed(isOtherClosed, side); !slices.ContainsFunc(component.Breakers, hasLiveSource) {
			segments = append(segments, component.Segments...)
		}
	}
	return segments
}

// predictOpenMark returns the effects of an open mark of sw, which is recorded as closed. The open usually precedes
// its mark, so the load that it drops may be listed as dead already.
func (a *Advisor) predictOpenMark(sw grid.SwitchIndex) Effects {
	device, cutOff := &a.model.Switches[sw], a.listCutOff(sw)
	if slices.Contains(cutOff, device.Segments[grid.From]) && slices.Contains(cutOff, device.Segments[grid.To]) {
		return append(buildNote("By the recorded positions, neither side of %s has a supply now.", device.ID),
			buildNote(holdNote)...)
	}
	return a.describeOpen(sw, cutOff)
}

const holdNote = "Automation does not undo this until you release the hold."

func (a *Advisor) describeOpen(sw grid.SwitchIndex, dropped []grid.SegmentIndex) Effects {
	id := a.model.Switches[sw].ID
	effects := buildNote("Opening %s drops no customers.", id)
	if len(dropped) > 0 {
		effects = buildWarning("Opening %s drops %s.", id, a.nameLoad(dropped))
	}
	return append(effects, buildNote(holdNote)...)
}

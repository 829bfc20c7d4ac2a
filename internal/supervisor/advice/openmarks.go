package advice

import (
	"fmt"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/util/wording"
)

// CauseOpenMark is that of a segment whose supply is safe only if a switch that is marked open has opened.
const CauseOpenMark = "open_mark"

// AdviseOnOpenMark returns the release that attests the open mark of sw. It names a side that is not held, if any.
func (a *Advisor) AdviseOnOpenMark(sw grid.SwitchIndex) *fenmarkv1.NextAction {
	device := &a.model.Switches[sw]
	side := device.Segments[grid.From]
	if other := device.Across(side); a.model.Segments[side].Source != grid.None ||
		a.current.NeedsRelease(side) && !a.current.NeedsRelease(other) && a.model.Segments[other].Source == grid.None {
		side = other
	}
	bus := a.model.SegmentID(side)
	return &fenmarkv1.NextAction{
		Kind: fenmarkv1.NextAction_KIND_RELEASE_HOLD, Bus: bus, Switch: device.ID,
		Text: fmt.Sprintf("Once a crew sees that %s is open, attest that with `fenmark outages release-hold %s`. "+
			"If it is closed, mark it so.", device.ID, bus),
	}
}

// PredictMarkAttestation returns the effects of a write that attests the open marks of switches.
func (a *Advisor) PredictMarkAttestation(switches []grid.SwitchIndex) Effects {
	if len(switches) == 0 {
		return nil
	}
	ids := make([]string, len(switches))
	for index, sw := range switches {
		ids[index] = a.model.Switches[sw].ID
	}
	return buildWarning("This attests that a crew has seen %s OPEN. Automation may then energize one side at once, "+
		"whatever fault or load lies on the other.", wording.JoinNames(ids))
}

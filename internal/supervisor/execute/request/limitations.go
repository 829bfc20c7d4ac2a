package request

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
	"fenmark.example/fenmark/internal/switchio"
)

// Every verdict and every close near a switch rests on the model's description of it. If its device reports a
// limitation that the model omits, automation ends on the feeders of both its sides. The mode is logged, so it
// outlasts a failover and the controller's silence, and only an operator ends it. The report is logged too.

// DisableFeedersOfUndeclaredDevice applies that rule to sw.
func (h *Handler) DisableFeedersOfUndeclaredDevice(sw grid.SwitchIndex) {
	if h.logLimitations(sw); h.GetUndeclaredLimitations(sw) == 0 {
		return
	}
	for _, side := range h.Model.Switches[sw].Segments {
		feeder := h.Model.Segments[side].Feeder
		if feeder != grid.None && state.Mode(h.Draft.Feeder(feeder).GetMode()) != state.Disabled {
			h.SetMode(feeder, grid.None, state.Disabled)
		}
	}
}

func (h *Handler) logLimitations(sw grid.SwitchIndex) {
	link := h.Links.Link(sw)
	reported := uint32(link.Status.Equipment.Limitations.If(h.Links.GetUndeclaredLimitations(sw) != 0))
	if link.IsHeard() && reported != h.Draft.Switch(sw).ReportedLimitations {
		h.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.ReportedLimitations = reported })
	}
}

// GetUndeclaredLimitations returns the limitations of the device of sw that the model does not declare. Until this
// replica has heard its controller, they come from the log.
func (h *Handler) GetUndeclaredLimitations(sw grid.SwitchIndex) switchio.Limitations {
	if h.Links.Link(sw).IsHeard() {
		return h.Links.GetUndeclaredLimitations(sw)
	}
	logged := switchio.Limitations(h.Draft.Switch(sw).ReportedLimitations)
	return telemetry.SelectUndeclared(logged, &h.Model.Switches[sw])
}

// FindUndeclaredDevice returns a switch of segments whose device has one of limitations undeclared, or grid.None.
func (h *Handler) FindUndeclaredDevice(segments []grid.SegmentIndex,
	limitations switchio.Limitations) grid.SwitchIndex {
	for _, segment := range segments {
		switches := h.Model.Segments[segment].Switches
		if index := slices.IndexFunc(switches, func(sw grid.SwitchIndex) bool {
			return h.GetUndeclaredLimitations(sw)&limitations != 0
		}); index >= 0 {
			return switches[index]
		}
	}
	return grid.None
}

// mayBeReclosedUnblocked reports that a device whose reclosing the model omits, and so nothing blocks, borders the
// segments that may be joined to segment.
func (h *Handler) mayBeReclosedUnblocked(segment grid.SegmentIndex) bool {
	joined := h.Walker.WalkClosed(h.Draft.MayConduct, segment).Segments
	return h.FindUndeclaredDevice(joined, switchio.Recloses|switchio.HidesReclosing) != grid.None
}

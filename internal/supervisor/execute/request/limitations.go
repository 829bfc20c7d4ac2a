package request

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/switchio"
)

// Every verdict and every close near a switch rests on the model's description of it. If its device reports a
// limitation that the model omits, automation ends on the feeders of both its sides. The mode is logged, so it
// outlasts a failover and the controller's silence, and only an operator ends it.

// DisableFeedersOfUndeclaredDevice applies that rule to sw.
func (h *Handler) DisableFeedersOfUndeclaredDevice(sw grid.SwitchIndex) {
	if h.Links.GetUndeclaredLimitations(sw) == 0 {
		return
	}
	for _, side := range h.Model.Switches[sw].Segments {
		feeder := h.Model.Segments[side].Feeder
		if feeder != grid.None && state.Mode(h.Draft.Feeder(feeder).GetMode()) != state.Disabled {
			h.SetMode(feeder, grid.None, state.Disabled)
		}
	}
}

// FindUndeclaredDevice returns a switch of segments whose device has one of limitations undeclared, or grid.None.
func (h *Handler) FindUndeclaredDevice(segments []grid.SegmentIndex, limitations switchio.Limitations) grid.SwitchIndex {
	for _, segment := range segments {
		switches := h.Model.Segments[segment].Switches
		if index := slices.IndexFunc(switches, func(sw grid.SwitchIndex) bool {
			return h.Links.GetUndeclaredLimitations(sw)&limitations != 0
		}); index >= 0 {
			return switches[index]
		}
	}
	return grid.None
}

// mayBeReclosedUnblocked reports that a device whose reclosing the model omits, and so nothing blocks, borders the
// segments that may be joined to segment.
func (h *Handler) mayBeReclosedUnblocked(segment grid.SegmentIndex) bool {
	joined := h.Walker.WalkClosed(h.Draft.MayBeClosed, segment).Segments
	return h.FindUndeclaredDevice(joined, switchio.Recloses) != grid.None
}

package request

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// ListReleased returns what ReleaseHold hands back to automation: segment, the held segments that closed switches
// join to it, and the held switches on their boundary, except one whose far segment stays held. It changes nothing.
func (h *Handler) ListReleased(segment grid.SegmentIndex) (segments []grid.SegmentIndex, switches []grid.SwitchIndex) {
	covered := h.listCovered(segment)
	for _, sw := range h.Model.Segments[segment].Switches { // No walk covers either side of a bus tie.
		if term.IsBusTie(h.Model, sw) && h.Draft.Switch(sw).Held {
			switches = append(switches, sw)
		}
	}
	for _, member := range covered {
		if h.Draft.NeedsRelease(member) {
			segments = append(segments, member)
		}
		for _, sw := range h.Model.Segments[member].Switches {
			far := h.Model.Switches[sw].Across(member)
			if h.Draft.Switch(sw).Held && !slices.Contains(switches, sw) && (!h.Draft.NeedsRelease(far) || slices.Contains(covered, far)) {
				switches = append(switches, sw)
			}
		}
	}
	return segments, switches
}

// listCovered stops at a switch that a crew may have opened under an order, unless its controller would report that.
func (h *Handler) listCovered(segment grid.SegmentIndex) []grid.SegmentIndex {
	return h.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return h.Draft.IsClosed(sw) && h.Draft.NeedsRelease(far) &&
			(!h.Draft.IsOrdered(sw) || !h.Contacts.MayBeSilent(sw))
	}, segment).Segments
}

// ListAttested returns the unproved open marks on the boundary of what a release of segment covers.
func (h *Handler) ListAttested(segment grid.SegmentIndex) []grid.SwitchIndex {
	return h.Draft.ListUnprovedOpens(h.listCovered(segment))
}

// ReleaseHold ends the holds that ListReleased returns for segment, and attests the marks that ListAttested does.
func (h *Handler) ReleaseHold(segment grid.SegmentIndex) {
	for _, sw := range h.ListAttested(segment) {
		h.observer.ProveOpen(sw)
	}
	segments, switches := h.ListReleased(segment)
	for _, member := range segments {
		h.observer.ReleaseSegment(member)
	}
	for _, sw := range switches {
		h.observer.ReleaseSwitch(sw)
	}
}

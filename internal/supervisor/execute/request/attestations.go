package request

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// writeReorderingWindow bounds the time between the commits of two writes that waited for the same outage of the
// cluster or of the clients' network. It exceeds the longest timeout of one attempt of api/client.
const writeReorderingWindow = 20 * time.Second

// MayPrecedeClosedMark reports that an attestation of sw which arrives now may be older than its closed mark, as when
// both requests waited for a leader. Fault current since that mark makes the attestation credible again.
func (h *Handler) MayPrecedeClosedMark(sw grid.SwitchIndex) bool {
	record := h.Draft.Switch(sw)
	return record.Closed && record.Inferred.GetByPerson() && !h.Draft.MayHaveTripped(sw) &&
		h.Now < max(h.Since, h.ToLocalTime(record.Inferred.LogTimeMs))+writeReorderingWindow
}

// IsOpenAround reports that sw is recorded as open, and that closed switches join one of its sides to segment.
func (h *Handler) IsOpenAround(segment grid.SegmentIndex, sw grid.SwitchIndex) bool {
	return !h.Draft.IsClosed(sw) &&
		slices.Contains(h.Walker.WalkClosed(h.Draft.IsClosed, h.Model.Switches[sw].Segments[:]...).Segments, segment)
}

// CheckAttestations follows a status of sw. It ends the attestations that a voltage at sw disproves.
func (h *Handler) CheckAttestations(sw grid.SwitchIndex) {
	if h.Draft.TagCount() == 0 {
		return
	}
	for side, segment := range h.Model.Switches[sw].Segments {
		if !h.Links.Link(sw).Status.Live[side] {
			continue
		}
		unsupplied := h.Walker.WalkToSource(func(other grid.SwitchIndex, _ grid.SegmentIndex) bool {
			return h.Draft.MayBeClosed(other)
		}, segment)
		if unsupplied.IsSupplied() {
			continue
		}
		zone := h.Walker.WalkClosed(func(other grid.SwitchIndex) bool {
			return !h.Model.Switches[other].Remote || h.Draft.MayBeClosed(other)
		}, segment)
		for _, member := range zone.Segments {
			for _, tag := range slices.Clone(h.Draft.ListSegmentTags(member)) {
				h.checkAttestation(tag)
			}
		}
	}
}

// checkAttestation ends the attestation of tag if a controller has since read a voltage behind its fuses that no other
// supply explains. The tag then blocks its whole zone, and must be confirmed again. It reports whether that happened.
func (h *Handler) checkAttestation(tag *statepb.Tag) (hasEnded bool) {
	if len(tag.OpenFuses) == 0 {
		return false
	}
	mayReachTag := func(sw grid.SwitchIndex) bool { return h.Draft.MayReachTag(tag, sw) }
	behind := h.Walker.WalkClosed(mayReachTag, h.Model.Buses[tag.Bus].Segment)
	if behind.IsSupplied() {
		return false
	}
	for _, segment := range behind.Segments {
		for _, sw := range h.Model.Segments[segment].Switches {
			switch link := h.Links.Link(sw); {
			case !link.Status.Live[h.Model.Switches[sw].SideOf(segment)]:
			case link.SampledAfter > h.ToLocalTime(tag.AttestedMs)+h.Settings.SenseTime:
				hasEnded = true
			default:
				h.Contacts.RequestStatus(sw, h.Settings.SenseTime, false)
			}
		}
	}
	if hasEnded {
		ended := tag.CloneVT()
		ended.OpenFuses, ended.Confirmed = nil, false
		h.Draft.PutTag(ended)
		h.tagTimers.Schedule(tag.Id, h.Now)
		h.noteTagChange(ended)
	}
	return hasEnded
}

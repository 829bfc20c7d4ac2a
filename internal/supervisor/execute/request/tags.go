package request

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/contact"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// orphanDetectionTime is how long a restored cluster takes, once it has a leader, to hear a controller that the backup lacks, and to end its grant.
// It covers two heartbeats.
const orphanDetectionTime = 8 * time.Second

// A tag that waits is examined again after its wait so far over tagRetryDivisor, and at most after maxTagRetryDelay.
const (
	tagRetryDivisor  = 20
	maxTagRetryDelay = 2 * time.Second
)

// PlaceTag logs a tag on a bus or on a switch; the other is grid.None. The tag
// blocks admission from now on, and is confirmed once it is safe to rely on. Its holder attests openFuses.
// An attestation that may precede a closed mark has no effect.
func (h *Handler) PlaceTag(
	bus grid.BusIndex, sw grid.SwitchIndex, openFuses []grid.SwitchIndex, isLiveLine bool, holder, reason string,
) uint64 {
	tag := &statepb.Tag{
		Id: h.Draft.AllocateID(), Bus: int32(bus), Switch: int32(sw), Holder: holder, Reason: reason,
		PlacedWallMs: h.Draft.WallMS(), Version: h.Draft.Version, LiveLine: isLiveLine,
	}
	for _, fuse := range openFuses {
		if h.MayPrecedeClosedMark(fuse) {
			continue
		}
		h.observer.MarkPosition(fuse, false)
		h.observer.ProveOpen(fuse)
		tag.OpenFuses, tag.AttestedMs = append(tag.OpenFuses, int32(fuse)), term.RoundUpMS(h.StampLogTime())
	}
	h.Draft.PutTag(tag)
	h.tagTimers.Schedule(tag.Id, h.Now)
	h.noteTagChange(tag)
	return tag.Id
}

// ReleaseTag removes a tag.
func (h *Handler) ReleaseTag(tag *statepb.Tag) {
	h.Draft.Remove(tag.Id)
	delete(h.tagsSeenAt, tag.Id)
	h.releaser.Blocker.ReleaseBlocks(tag.Id)
	h.noteTagChange(tag)
}

func (h *Handler) noteTagChange(tag *statepb.Tag) {
	if tag.Bus != grid.None {
		segment := h.Model.Buses[tag.Bus].Segment
		h.RetaggedSegments = append(h.RetaggedSegments, segment)
		h.WakeSupplied(segment)
		for _, member := range h.Walker.WalkClosed(func(sw grid.SwitchIndex) bool { return !h.Model.Switches[sw].Remote },
			segment).Segments {
			h.WakeSegment(member)
		}
		return
	}
	h.RetaggedSegments = append(h.RetaggedSegments, h.Model.Switches[tag.Switch].Segments[:]...)
	h.ReissueGrants(grid.SwitchIndex(tag.Switch))
	h.WakeSwitch(grid.SwitchIndex(tag.Switch))
}

// ClearRemovedController records that no removed controller can open sw.
func (h *Handler) ClearRemovedController(sw grid.SwitchIndex) {
	if h.Draft.Switch(sw).RemovedController != nil {
		h.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.RemovedController = nil })
	}
}

// ClearRemovedAddress records that the controller at address, whose switch was removed too, has reported an empty grant of version.
func (h *Handler) ClearRemovedAddress(address uint32, version uint64) {
	isRevoked := func(removed *statepb.RemovedController) bool {
		return removed.Address == address && removed.Version <= version
	}
	if slices.ContainsFunc(h.Draft.Policy().RemovedControllers, isRevoked) {
		h.Draft.UpdatePolicy(func(policy *statepb.Policy) {
			policy.RemovedControllers = slices.DeleteFunc(policy.RemovedControllers, isRevoked)
		})
	}
}

// ConfirmTags confirms the tags that have become safe to rely on.
func (h *Handler) ConfirmTags() { h.tagTimers.RunDue(h.Now, h.StartWalkBudget(), h.confirmTag) }

// GetTagDeadline returns when ConfirmTags is next due.
func (h *Handler) GetTagDeadline() time.Duration { return h.tagTimers.GetDeadline() }

func (h *Handler) confirmTag(id uint64) {
	tag := h.Draft.Tag(id)
	if tag == nil || tag.Confirmed || h.checkAttestation(tag) {
		return
	}
	if _, isSeen := h.tagsSeenAt[id]; !isSeen {
		h.tagsSeenAt[id] = h.Now
	}
	isBlocked := h.releaser.Blocker.RequireBlocks(tag, grid.None)
	if !isBlocked || h.Progress.SecuredIndex < tag.Version || !h.isTagEffective(tag) {
		delay := min(max((h.Now-h.tagsSeenAt[id])/tagRetryDivisor, term.StepInterval), maxTagRetryDelay)
		h.tagTimers.Schedule(id, h.Now+delay)
		return
	}
	delete(h.tagsSeenAt, id)
	confirmed := tag.CloneVT()
	confirmed.Confirmed = true
	h.Draft.PutTag(confirmed)
}

// isTagEffective reports that nothing already under way can defeat the tag, and
// that no loss of replicas' disks can erase it unnoticed.
func (h *Handler) isTagEffective(tag *statepb.Tag) bool {
	if tag.Bus == grid.None {
		// The controller's grant could still open the switch, also if another log gave it a higher version.
		sw := grid.SwitchIndex(tag.Switch)
		if version := h.Links.Link(sw).Status.GrantVersion; h.Model.Switches[sw].Remote && (version < tag.Version || !contact.IsGrantOfLog(h.Draft.State, sw, version)) {
			h.Contacts.RequestStatus(sw, 0, false)
			return false
		}
		if !h.Model.Switches[sw].Remote && h.Draft.MayHaveRemovedController(sw) {
			return false
		}
		if wasRestored := len(h.Draft.Policy().AddressSalts) > 0; wasRestored && !h.Model.Switches[sw].Remote && h.Now-h.Since < orphanDetectionTime {
			return false
		}
		if h.Links.Link(sw).Status.Moving || h.Draft.Switch(sw).Pending != nil || h.Draft.IsInDoubt(sw) {
			return false
		}
		return h.Progress.MinMatch >= tag.Version || h.Contacts.IsWitnessed([]grid.SwitchIndex{sw}, tag.Version)
	}
	segment := h.Model.Buses[tag.Bus].Segment
	if !tag.LiveLine && h.mayHaveLostSource(tag, segment) {
		return false
	}
	if h.mayBeSuppliedByEarlierCluster(tag, segment) {
		return false
	}
	return !h.mayBeEnergizedUnseen(tag, segment) && !h.MayCloseThrough(segment) && !h.mayBeReclosedUnblocked(segment) &&
		(h.Progress.MinMatch >= tag.Version || h.Contacts.IsWitnessed(h.Model.Segments[segment].Switches, tag.Version))
}

// mayBeEnergizedUnseen reports whether an in-doubt close could energize segment, or the zone that its tag blocks.
func (h *Handler) mayBeEnergizedUnseen(tag *statepb.Tag, segment grid.SegmentIndex) bool {
	mayReachTag := func(sw grid.SwitchIndex) bool { return h.Draft.MayReachTag(tag, sw) }
	blocked := h.Walker.WalkClosed(func(sw grid.SwitchIndex) bool {
		return !h.Model.Switches[sw].Remote && mayReachTag(sw)
	}, segment).Segments
	// A live segment is safe from any close that is not on its supply path, unless that close was admitted for it.
	isSupplied := slices.ContainsFunc(blocked, func(member grid.SegmentIndex) bool {
		return !h.Draft.IsDead(member) && h.Walker.WalkClosed(func(sw grid.SwitchIndex) bool {
			return h.Draft.IsClosed(sw) && !h.Draft.IsInDoubt(sw)
		}, member).IsSupplied()
	})
	isBlocked := func(energized int32) bool { return slices.Contains(blocked, grid.SegmentIndex(energized)) }
	return slices.ContainsFunc(h.Walker.WalkClosed(mayReachTag, segment).Segments, func(member grid.SegmentIndex) bool {
		return slices.ContainsFunc(h.Model.Segments[member].Switches, func(sw grid.SwitchIndex) bool {
			return h.Draft.IsInDoubt(sw) && (!isSupplied ||
				slices.ContainsFunc(h.Draft.Switch(sw).Pending.GetEnergizes(), isBlocked))
		})
	})
}

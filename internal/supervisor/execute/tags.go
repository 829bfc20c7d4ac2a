package execute

import (
	"slices"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// PlaceTag logs a tag on a bus or on a switch; the other is grid.None. The tag
// blocks admission from now on, and is confirmed once it is safe to rely on.
func (l *Leader) PlaceTag(bus grid.BusIndex, sw grid.SwitchIndex, holder, reason string) uint64 {
	tag := &statepb.Tag{
		Id: l.draft.AllocateID(), Bus: int32(bus), Switch: int32(sw), Holder: holder, Reason: reason,
		PlacedWallMs: l.draft.WallMS(), Version: l.draft.Version,
	}
	l.draft.PutTag(tag)
	l.tagTimers.schedule(tag.Id, l.now)
	l.noteTagChange(tag)
	return tag.Id
}

// ReleaseTag removes a tag.
func (l *Leader) ReleaseTag(tag *statepb.Tag) {
	l.draft.Remove(tag.Id)
	l.noteTagChange(tag)
}

func (l *Leader) noteTagChange(tag *statepb.Tag) {
	if tag.Bus != grid.None {
		l.wakeSegment(l.model.Buses[tag.Bus].Segment)
		return
	}
	l.reissueGrants(grid.SwitchIndex(tag.Switch))
	l.wakeSwitch(grid.SwitchIndex(tag.Switch))
}

func (l *Leader) confirmTag(id uint64) {
	tag := l.draft.Tag(id)
	if tag == nil || tag.Confirmed {
		return
	}
	if l.Committed.Version < tag.Version || !l.isTagEffective(tag) {
		l.tagTimers.schedule(id, l.now+stepInterval)
		return
	}
	confirmed := tag.CloneVT()
	confirmed.Confirmed = true
	l.draft.PutTag(confirmed)
}

// isTagEffective reports that nothing already under way can defeat the tag, and
// that no loss of replicas' disks can erase it unnoticed.
func (l *Leader) isTagEffective(tag *statepb.Tag) bool {
	if tag.Bus == grid.None {
		// The controller's grant could still open the switch.
		sw := grid.SwitchIndex(tag.Switch)
		if l.model.Switches[sw].Remote && l.Links.Link(sw).Status.GrantVersion < tag.Version {
			l.requestStatus(sw, 0)
			return false
		}
		if l.Links.Link(sw).Has(fieldpb.Flag_FLAG_MOVING) || l.draft.Switch(sw).Pending != nil || l.draft.IsInDoubt(sw) {
			return false
		}
		return l.progress.MinMatch >= tag.Version || l.isWitnessed([]grid.SwitchIndex{sw}, tag.Version)
	}
	segment := l.model.Buses[tag.Bus].Segment
	return !l.mayBeEnergizedUnseen(segment) && (l.progress.MinMatch >= tag.Version || l.isWitnessed(l.model.Segments[segment].Switches, tag.Version))
}

// mayBeEnergizedUnseen reports whether an in-doubt close could energize segment.
func (l *Leader) mayBeEnergizedUnseen(segment grid.SegmentIndex) bool {
	// A live segment is safe from any close that is not on its supply path.
	if !l.draft.IsDead(segment) && l.walker.WalkClosed(func(sw grid.SwitchIndex) bool {
		return l.draft.IsClosed(sw) && !l.draft.IsInDoubt(sw)
	}, segment).IsSupplied() {
		return false
	}
	return slices.ContainsFunc(l.walker.WalkClosed(l.draft.MayBeClosed, segment).Segments, func(member grid.SegmentIndex) bool {
		return slices.ContainsFunc(l.model.Segments[member].Switches, l.draft.IsInDoubt)
	})
}

// isWitnessed reports whether every controller of switches has seen the
// log reach version, and polls those that have not.
func (l *Leader) isWitnessed(switches []grid.SwitchIndex, version uint64) bool {
	witnessCount, missingCount := 0, 0
	for _, sw := range switches {
		switch {
		case !l.model.Switches[sw].Remote:
		case l.contacts[sw].savedWitness >= version:
			witnessCount++
		default:
			missingCount++
			l.contacts[sw].needsWitness = true
			l.requestStatus(sw, 0)
		}
	}
	return witnessCount > 0 && missingCount == 0
}

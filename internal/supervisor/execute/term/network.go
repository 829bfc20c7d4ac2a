package term

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/zone"
)

// IsDeadSwitch reports that both sides of sw are dead.
func (t *Term) IsDeadSwitch(sw grid.SwitchIndex) bool {
	segments := t.Model.Switches[sw].Segments
	return t.Draft.LacksVoltage(segments[grid.From]) && t.Draft.LacksVoltage(segments[grid.To])
}

// FindSource returns the source that closed switches join to segment, or grid.None.
func (t *Term) FindSource(segment grid.SegmentIndex) grid.SourceIndex {
	if source := t.Model.Segments[segment].Source; source != grid.None {
		return source
	}
	if feeder := t.FindFeeder(segment); feeder != grid.None {
		return t.Model.Feeders[feeder].Source
	}
	return grid.None
}

// FindFeeder returns the feeder whose breaker closed switches join to segment, or grid.None.
func (t *Term) FindFeeder(segment grid.SegmentIndex) grid.FeederIndex {
	if t.Model.Segments[segment].Source != grid.None {
		return grid.None
	}
	if path := t.Walker.FindSupplyPath(t.Draft.IsClosed, segment); path != nil {
		return t.Model.Switches[path[len(path)-1]].Heads
	}
	return grid.None
}

// ListPossibleSupplySwitches returns the recorded supply path of segment, followed by the other switches of its
// shortest path through switches in doubt. That path alone may lead through an unverified tie to another source.
func (t *Term) ListPossibleSupplySwitches(segment grid.SegmentIndex) []grid.SwitchIndex {
	possible := t.Walker.FindSupplyPath(t.Draft.MayBeClosed, segment)
	if !slices.ContainsFunc(possible, func(sw grid.SwitchIndex) bool { return !t.Draft.IsClosed(sw) }) {
		return possible
	}
	recorded := t.Walker.FindSupplyPath(t.Draft.IsClosed, segment)
	isRecorded := func(sw grid.SwitchIndex) bool { return slices.Contains(recorded, sw) }
	return append(recorded, slices.DeleteFunc(possible, isRecorded)...)
}

// FindDeadComponent returns the dead segments that closed switches join to segment.
func (t *Term) FindDeadComponent(segment grid.SegmentIndex) []grid.SegmentIndex {
	if !t.Draft.IsDead(segment) {
		return nil
	}
	return t.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return t.Draft.IsClosed(sw) && t.Draft.IsDead(far)
	}, segment).Segments
}

// FindInterrupted returns the segments that lose their path to a source if sw opens.
func (t *Term) FindInterrupted(sw grid.SwitchIndex) []grid.SegmentIndex {
	return t.FindInterruptedWith(sw, t.Draft.MayBeClosed)
}

// FindInterruptedWith is FindInterrupted with the positions of isClosed.
func (t *Term) FindInterruptedWith(sw grid.SwitchIndex, isClosed func(grid.SwitchIndex) bool) []grid.SegmentIndex {
	conducts := func(other grid.SwitchIndex, _ grid.SegmentIndex) bool { return other != sw && isClosed(other) }
	for _, segment := range t.Model.Switches[sw].Segments {
		side := t.Walker.WalkToSource(conducts, segment)
		if !side.IsSupplied() && len(side.Segments) > 0 {
			return side.Segments
		}
	}
	return nil
}

// AwaitsOperatorOpen reports that an operator's unfinished open was requested to de-energize segment.
func (t *Term) AwaitsOperatorOpen(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(t.Draft.PlansServing(segment), func(id uint64) bool { return t.Draft.ActivePlan(id).Purpose == statepb.Purpose_PURPOSE_OPERATOR })
}

// GetSettledTime returns a local time after which no command issued before the switch came into doubt can still move it.
func (t *Term) GetSettledTime(sw grid.SwitchIndex) time.Duration {
	record := t.Draft.Switch(sw)
	return t.ToLocalTime(max(record.Pending.GetSettledMs(), record.UnverifiedUntilMs))
}

// IsUnderWay reports that an unresolved command can still move sw.
func (t *Term) IsUnderWay(sw grid.SwitchIndex) bool {
	return t.Draft.Switch(sw).Pending != nil && t.Now < t.GetSettledTime(sw)
}

// ReissueGrants raises the grant version of the feeders of the zones at sw. Their controllers are sent the new grants
// when that commits.
func (t *Term) ReissueGrants(sw grid.SwitchIndex) {
	for _, side := range t.Model.Switches[sw].Segments {
		for _, segment := range zone.Find(t.Model, t.Draft.IsClosed, side).Segments {
			if feeder := t.Model.Segments[segment].Feeder; t.Draft.Feeder(feeder).GrantVersion != t.Draft.Version {
				t.Draft.UpdateFeeder(feeder, func(record *statepb.Feeder) { record.GrantVersion = t.Draft.Version })
			}
		}
	}
}

// IsTagLossExcluded reports that isChecked holds for enough boundary controllers of
// segment, each of which has witnessed any tag confirmed on it. One that cannot
// have forgotten its witness is enough. Otherwise all of them are needed, or all that answer and a proof that no entry was lost.
func (t *Term) IsTagLossExcluded(segment grid.SegmentIndex, isChecked func(grid.SwitchIndex) bool) bool {
	isEveryChecked, isAnyChecked, isEveryOtherSilent := true, false, true
	for _, sw := range t.Model.Segments[segment].Switches {
		switch record := t.Draft.Switch(sw); {
		case !t.Model.Switches[sw].Remote:
		case !isChecked(sw):
			isEveryChecked, isEveryOtherSilent = false, isEveryOtherSilent && t.Contacts.IsSilent(sw)
		case !record.WitnessInDoubt && record.Boot == t.Links.Link(sw).Status.Boot:
			return true
		default:
			isAnyChecked = true
		}
	}
	return isEveryChecked || isAnyChecked && isEveryOtherSilent && t.IsLogProvedComplete()
}

// MayHaveLostTag reports that a do-not-operate tag on sw may be among the lost entries.
func (t *Term) MayHaveLostTag(sw grid.SwitchIndex) bool {
	return t.Contacts.MayHaveLostTag(t.Draft.State, sw)
}

// IsLogProvedComplete reports that the unproved elections lost no entry. With at most a
// minority of disks damaged, some replica held each committed entry, and would have
// had to discard it to match this log.
func (t *Term) IsLogProvedComplete() bool {
	policy, progress := t.Draft.Policy(), &t.Progress
	return progress.MinMatch >= policy.UnprovedVersion && progress.DiscardedIndex < policy.UnprovedFrom && len(progress.Conflicts) == 0
}

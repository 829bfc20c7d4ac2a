package observe

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/contact"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/workers"
)

// The first step of a term examines up to firstInheritedCount of the switches that have earlier events, and
// each later one inheritedCountPerStep. So the faults of a long storm do not delay the present ones.
const (
	firstInheritedCount   = 512
	inheritedCountPerStep = 16
)

// Resume takes in what arrived before the term, and marks what the previous leader may have left unfinished.
func (o *Observer) Resume() {
	o.replaceSegmentGrants()
	o.Judge.Resume()
	if o.Draft.Policy().Restored {
		o.recordRestore()
	} else if o.UnprovedElection {
		o.recordUnprovedElection()
	}
	inherited := workers.SelectIndexes(o.Workers, len(o.Model.Switches), o.mayBeUnfinished)
	first := inherited[:min(len(inherited), firstInheritedCount)]
	urgent := workers.SelectElements(o.Workers, inherited[len(first):], func(sw grid.SwitchIndex) bool {
		return o.hasUnfinishedStatus(sw) || o.Draft.Switch(sw).MayHaveTripped
	})
	for index, sw := range slices.Concat(first, urgent) {
		if record := o.Draft.Switch(sw); record.Unverified && record.UnverifiedUntilMs == 0 {
			o.markUnverified(sw)
		}
		if o.Draft.Switch(sw).MayHaveTripped {
			o.convertPossibleTrip(sw)
		}
		if index < firstInheritedCount || o.hasUnfinishedStatus(sw) {
			o.RecordStatus(sw)
		}
	}
	o.inherited = inherited
	for _, source := range o.Draft.ListLostSources() {
		o.dueSources.Schedule(source, o.Now)
	}
	o.examineInherited(firstInheritedCount, func(grid.SwitchIndex) {})
}

// mayBeUnfinished is false for a switch at rest between live segments, whose status adds nothing to the log. It changes nothing.
func (o *Observer) mayBeUnfinished(sw grid.SwitchIndex) bool {
	isAffected := func(side grid.SegmentIndex) bool { return o.Draft.IsDead(side) || len(o.Draft.FailedTestsOf(side)) > 0 }
	return slices.ContainsFunc(o.Model.Switches[sw].Segments[:], isAffected) || o.hasUnfinishedStatus(sw) ||
		o.Draft.Switch(sw).MayHaveTripped || o.Draft.MayHaveTripped(sw) || o.hasEarlierEvents(sw)
}

// hasUnfinishedStatus reports a switch that may move, or whose status differs from the log.
func (o *Observer) hasUnfinishedStatus(sw grid.SwitchIndex) bool {
	record, link := o.Draft.Switch(sw), o.Links.Link(sw)
	if record.InSequence || link.Status.Equipment.Reclose == switchio.RecloseInSequence ||
		record.Pending != nil || record.Unverified || record.WitnessInDoubt ||
		link.IsHeard() && (record.Inferred != nil || o.Draft.MayHaveTripped(sw)) ||
		o.Model.Switches[sw].Heads != grid.None && link.Status.Live != [2]bool{true, true} {
		return true
	}
	status := &link.Status
	return link.IsHeard() &&
		(!o.IsLogged(sw) || status.Local != record.Local || status.Boot != record.Boot || status.GrantVersion > contact.GetGrantVersion(o.Draft.State, sw))
}

func (o *Observer) hasEarlierEvents(sw grid.SwitchIndex) bool {
	return len(o.Draft.Observation(sw).Events) > 1 || o.Draft.Switch(sw).Inferred != nil
}

// examineInherited restores what the previous leader kept outside the log for up to count switches: time bounds and timers.
func (o *Observer) examineInherited(count int, recordStatus func(grid.SwitchIndex)) {
	count = min(count, len(o.inherited))
	for _, sw := range o.inherited[:count] {
		if recordStatus(sw); o.hasEarlierEvents(sw) {
			o.Judge.NoteReview(sw)
			o.scheduleReviews(sw)
			o.watchForSilentTrip(sw, o.Draft.Observation(sw).Events)
		}
		for _, side := range o.Model.Switches[sw].Segments {
			if o.Draft.IsDead(side) {
				o.changed = append(o.changed, side)
			}
		}
	}
	o.inherited = o.inherited[count:]
}

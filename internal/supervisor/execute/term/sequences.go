package term

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/indexmap"
)

// sequenceMargin covers the tolerance of a device's timers.
const sequenceMargin = time.Second

// Shot dates the last reclose of a switch, for the incidents of its sequence.
type Shot struct {
	// IsInDeadTime is that of its last status.
	IsInDeadTime bool
	// Until ReportedBefore, a newly reported loss behind it may be due to that reclose.
	ReportedBefore time.Duration
}

// GetSequenceTime bounds the time from a trip of device until its lockout, if no reclose holds.
func (s *Settings) GetSequenceTime(device *grid.Switch) (total time.Duration) {
	if !device.HasReclosing() {
		return 0
	}
	for _, deadTime := range device.ListDeadTimes() {
		total += deadTime + device.GetCloseTime(s.CloseTime) + s.GetMaxTripTime()
	}
	return telemetry.Lengthen(total) + s.SenseTime + sequenceMargin
}

// HasReclosing reports that some switch of the model recloses.
func (t *Term) HasReclosing() bool { return t.Contacts.Settings.MaxSequenceTime != 0 }

// FindAwaitedLockout returns a switch whose reclosing may still supply the dead segment, or extend its next
// supply, or grid.None. Automation leaves such a segment alone. The admission of a close does not depend on this.
func (t *Term) FindAwaitedLockout(segment grid.SegmentIndex) grid.SwitchIndex {
	if !t.HasReclosing() || !t.Draft.IsDead(segment) {
		return grid.None
	}
	return t.findLockout(segment, t.ListPossibleSupplySwitches(segment),
		t.listReclosingSwitches(t.findDeadTrunk(segment)))
}

// ListAwaitingLockout returns those of segments for which FindAwaitedLockout finds a switch. It walks each dead trunk
// once, and gives a lateral the supply path of its anchor.
func (t *Term) ListAwaitingLockout(segments []grid.SegmentIndex) (awaiting []grid.SegmentIndex) {
	if !t.HasReclosing() {
		return nil
	}
	type anchorView struct {
		path, reclosing []grid.SwitchIndex
		isPathKnown     bool
	}
	var anchors indexmap.Map[grid.SegmentIndex, *anchorView]
	var path []grid.SwitchIndex
	laterals := t.Draft.Laterals
	for _, segment := range segments {
		anchor := segment
		for path = path[:0]; laterals.Contains(anchor) && t.Draft.IsDead(anchor) &&
			t.Draft.IsClosed(laterals.GetSupplySwitch(anchor)); {
			path = append(path, laterals.GetSupplySwitch(anchor))
			anchor = t.Model.Switches[path[len(path)-1]].Across(anchor)
		}
		if laterals.Contains(anchor) || !t.Draft.IsDead(anchor) {
			if t.FindAwaitedLockout(segment) != grid.None {
				awaiting = append(awaiting, segment)
			}
			continue
		}
		if anchors.Get(anchor) == nil {
			trunk := t.findDeadTrunk(anchor)
			views, reclosing := make([]anchorView, len(trunk)), t.listReclosingSwitches(trunk)
			for index, member := range trunk {
				views[index].reclosing = reclosing
				anchors.Set(member, &views[index])
			}
		}
		view := anchors.Get(anchor)
		if !view.isPathKnown {
			view.path, view.isPathKnown = t.ListPossibleSupplySwitches(anchor), true
		}
		if path = append(path, view.path...); len(view.path) == 0 {
			path = path[:0]
		}
		if t.findLockout(segment, path, view.reclosing) != grid.None {
			awaiting = append(awaiting, segment)
		}
	}
	return awaiting
}

// listReclosingSwitches returns the switches of segments that are open in a sequence.
func (t *Term) listReclosingSwitches(segments []grid.SegmentIndex) (switches []grid.SwitchIndex) {
	for _, segment := range segments {
		for _, sw := range t.Draft.Laterals.ListOuterSwitches(t.Model, segment) {
			if t.Draft.MayReclose(sw) {
				switches = append(switches, sw)
			}
		}
	}
	return switches
}

// findLockout is FindAwaitedLockout for a dead segment with the possible supply switches path, and the switches
// reclosing around its dead trunk.
func (t *Term) findLockout(segment grid.SegmentIndex, path, reclosing []grid.SwitchIndex) grid.SwitchIndex {
	isRecent := func(sw grid.SwitchIndex) bool {
		return t.GetTimeSinceSupply(segment) < t.Settings.GetSequenceTime(&t.Model.Switches[sw])
	}
	isInDeadTime := func(sw grid.SwitchIndex) bool {
		return t.Draft.MayReclose(sw) && (!t.Contacts.IsSilent(sw) || isRecent(sw))
	}
	// A trip further up the path changes nothing at a segment that was already dead, and can still supply it later.
	changedBefore := t.Times[segment].ChangedBefore
	nearest := slices.IndexFunc(path, func(sw grid.SwitchIndex) bool { return t.Model.Switches[sw].IsProtective() })
	if nearest >= 0 && t.mayBeClearing(path[nearest]) {
		return path[nearest]
	}
	for _, sw := range path {
		record, status := t.Draft.Switch(sw), &t.Links.Link(sw).Status
		hasUnloggedSequence := status.Equipment.Reclose == switchio.RecloseInSequence && !t.IsLogged(sw)
		// Only a breaker's own report tells that its lost source has returned, or that it had not tripped by then.
		mayHaveSupply := !t.IsDeadSwitch(sw) || t.Model.Switches[sw].Heads != grid.None &&
			(t.Contacts.IsSilent(sw) || status.Live != [2]bool{} || hasUnloggedSequence)
		hasUnreportedTrip := record.Closed && mayHaveSupply && !record.RecloseBlock.GetConfirmed() &&
			(record.InSequence || !t.IsLoggedUntil(sw, changedBefore+t.Settings.SenseTime))
		if isInDeadTime(sw) || hasUnreportedTrip && t.Model.Switches[sw].HasReclosing() && isRecent(sw) {
			return sw
		}
		for _, side := range t.Model.Switches[sw].Segments {
			if t.Draft.IsDead(side) {
				changedBefore = max(changedBefore, t.Times[side].ChangedBefore)
			}
		}
	}
	if index := slices.IndexFunc(reclosing, isInDeadTime); index >= 0 {
		return reclosing[index]
	}
	return grid.None
}

// mayBeClearing reports that sw has flagged fault current, and may yet trip on it and begin a sequence. Such a fault
// collapses the voltage behind sw, which real devices report as a loss.
func (t *Term) mayBeClearing(sw grid.SwitchIndex) bool {
	device, record := &t.Model.Switches[sw], t.Draft.Switch(sw)
	if !device.LatchedFlags || !device.HasReclosing() || !record.Closed || record.RecloseBlock.GetConfirmed() ||
		t.Links.Link(sw).Status.Cabinet != record.Cabinet {
		return false
	}
	clearingTime := max(switchio.DefaultClearingTime, t.Settings.GetMaxTripTime()) + t.Settings.SenseTime
	sensedUntil := t.Links.Link(sw).Status.Time
	if t.Contacts.IsSilent(sw) {
		sensedUntil = t.Links.Link(sw).GetClockBound(t.Now)
	}
	for _, event := range slices.Backward(t.Draft.Observation(sw).Events) {
		if !event.Closed || sensedUntil-event.Time > clearingTime {
			break
		} else if event.Passage != switchio.NoPassage {
			return true
		}
	}
	return false
}

// findDeadTrunk is FindDeadComponent, but enters no ordinary lateral, since those have no controller.
func (t *Term) findDeadTrunk(segment grid.SegmentIndex) []grid.SegmentIndex {
	if !t.Draft.IsDead(segment) {
		return nil
	}
	return t.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		isEntry := t.Draft.Laterals.Contains(far) && t.Draft.Laterals.GetSupplySwitch(far) == sw
		return !isEntry && t.Draft.IsClosed(sw) && t.Draft.IsDead(far)
	}, segment).Segments
}

// GetTimeSinceSupply returns for how long the dead segment has had no voltage, as far as the reports show.
// A supply that ended in a trip may be too brief to end the logged outage.
func (t *Term) GetTimeSinceSupply(segment grid.SegmentIndex) time.Duration {
	// The wall clock may have gone back, and ChangedBefore follows later moves too.
	age := max(t.Draft.GetOutageAge(t.Draft.Segment(segment)), t.Now-t.Times[segment].ChangedBefore)
	for _, member := range t.findDeadTrunk(segment) {
		for _, sensor := range t.Draft.Laterals.ListOuterSwitches(t.Model, member) {
			if t.Links.Link(sensor).Status.Cabinet != t.Draft.Switch(sensor).Cabinet {
				continue
			}
			events, side := t.Draft.Observation(sensor).Events, int(t.Model.Switches[sensor].SideOf(member))
			for index, event := range slices.Backward(events) {
				if switchio.IsLoss(events, index, side) {
					age = min(age, t.Links.Link(sensor).GetClockBound(t.Now)-event.Time)
					break
				}
			}
		}
	}
	return age
}

// BoundLastShot returns a local time after which sw cannot reclose, or NoDeadline. The proof is the record
// of another switch, by which a side of sw has had no voltage for longer than a sequence of sw can take.
func (t *Term) BoundLastShot(sw grid.SwitchIndex) time.Duration {
	bound := NoDeadline
	device := &t.Model.Switches[sw]
	sequenceTime := t.Settings.GetSequenceTime(device)
	isJoint := func(other grid.SwitchIndex) bool {
		joint := &t.Model.Switches[other]
		return !joint.Remote && !joint.IsProtective() && t.Draft.IsClosed(other)
	}
	for _, member := range t.Walker.WalkClosed(isJoint, device.Segments[:]...).Segments {
		for _, sensor := range t.Model.Segments[member].Switches {
			if excess := t.measureDeadTime(sensor, member) - sequenceTime; sensor != sw && excess > 0 &&
				!t.LacksLaterSupply(sensor, member) {
				bound = min(bound, t.Links.Link(sensor).ReceivedAt-telemetry.Shorten(excess))
			}
		}
	}
	return bound
}

// LacksLaterSupply reports that another switch has shown a supply of segment that the record of sensor, which ends
// dead, does not hold. That supply may have begun another sequence.
func (t *Term) LacksLaterSupply(sensor grid.SwitchIndex, segment grid.SegmentIndex) bool {
	getPhase := func(sw grid.SwitchIndex) int {
		record := timeline.Switch{SwitchRecord: timeline.SwitchRecord{Observation: *t.Draft.Observation(sw)}}
		return timeline.Terminal{Switch: &record, Side: t.Model.Switches[sw].SideOf(segment)}.GetLastPhase()
	}
	return slices.ContainsFunc(t.Model.Segments[segment].Switches, func(other grid.SwitchIndex) bool {
		return getPhase(other) > getPhase(sensor)
	})
}

// describeReclose presents the next shot of sw, which is open in a sequence, to the estimator as a close in doubt.
func (t *Term) describeReclose(sw grid.SwitchIndex) *estimate.Command {
	lastShot := t.Now + t.Settings.GetSequenceTime(&t.Model.Switches[sw])
	if t.Contacts.IsSilent(sw) {
		lastShot = min(lastShot, t.BoundLastShot(sw))
	}
	return &estimate.Command{CanClose: true, CanOpen: true, Target: grid.None, SettledAt: t.Draft.LogTime(lastShot)}
}

// measureDeadTime returns for how long sensor has sensed neither voltage on segment nor fault current, or 0.
func (t *Term) measureDeadTime(sensor grid.SwitchIndex, segment grid.SegmentIndex) time.Duration {
	if t.Contacts.IsSilent(sensor) || !t.IsLogged(sensor) {
		return 0
	}
	status, side := &t.Links.Link(sensor).Status, t.Model.Switches[sensor].SideOf(segment)
	deadSince, nextSequence := status.Time, status.Sequence
	for _, event := range slices.Backward(t.Draft.Observation(sensor).Events) {
		if event.Live[side] || event.Sequence != nextSequence {
			break
		}
		if deadSince, nextSequence = event.Time, event.Sequence-1; event.Passage != switchio.NoPassage {
			break
		}
	}
	return status.Time - deadSince
}

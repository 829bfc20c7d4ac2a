package term

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
)

// Agenda holds the work that is due. An event only marks its subject; the part that
// handles the subject derives what to do from the draft. A new leader marks everything unfinished.
type Agenda struct {
	// DueAreas holds a segment of each dead area whose inputs have changed.
	DueAreas   Timers[grid.SegmentIndex]
	DuePlans   Timers[uint64]
	DueFeeders Timers[grid.FeederIndex]
	// DueBlockPaths holds the switches whose change may have altered the supply path of a tag.
	DueBlockPaths Timers[grid.SwitchIndex]
	// AreAllFeedersDue asks for a review of the load of every feeder.
	AreAllFeedersDue bool
	// MovedSwitches lists the switches whose position has changed, so that their feeders need a review.
	MovedSwitches []grid.SwitchIndex
	// FreedSources lists the sources whose load may have fallen.
	FreedSources []grid.SourceIndex
	// RetaggedSegments are those at which a tag has changed since the last planning step.
	RetaggedSegments []grid.SegmentIndex
	// FailedTransfers lists the dead segments for whose sake live customers were interrupted in vain.
	FailedTransfers []grid.SegmentIndex

	// lastAllAreasWake is the last WakeAllAreas, unless a segment has been planned since.
	lastAllAreasWake allAreasWake

	areas []areaPace // by segment
	// areaEstimates holds the estimate from which each segment was planned in this step.
	areaEstimates map[grid.SegmentIndex]*estimate.Estimate
}

type allAreasWake struct {
	at        time.Duration
	deadCount int
}

type areaPace struct {
	isStale bool
	// notBefore keeps a large area, whose reports arrive one by one, from taking all of the leader's time.
	notBefore time.Duration
	// changedAt is the time of the last WakeSegment.
	changedAt time.Duration
	// polledAt is the time of the last MarkPolled.
	polledAt time.Duration
}

// WakeSegment has the area of segment, if it is dead, planned again.
func (t *Term) WakeSegment(segment grid.SegmentIndex) {
	t.areas[segment].changedAt = t.Now
	t.RecheckSegment(segment)
}

// RecheckSegment is WakeSegment for a change outside the area. It does not reset GetBackoff.
func (t *Term) RecheckSegment(segment grid.SegmentIndex) {
	if t.Draft.IsDead(segment) {
		t.areas[segment].isStale = true
		t.DueAreas.Schedule(segment, max(t.Now, t.areas[segment].notBefore))
	}
}

// WakeSegments calls WakeSegment for each of segments, the segment indexes of a log record.
func (t *Term) WakeSegments(segments []int32) {
	for _, segment := range segments {
		t.WakeSegment(grid.SegmentIndex(segment))
	}
}

// WakeSwitch wakes whatever depends on sw: the dead areas beside it and the plan that moves it.
func (t *Term) WakeSwitch(sw grid.SwitchIndex) {
	for _, segment := range t.Model.Switches[sw].Segments {
		t.WakeSegment(segment)
	}
	t.WakePlanOfSwitch(sw)
}

// RecheckSwitch is WakeSwitch for an awaited status that repeats the previous one. It does not reset GetBackoff,
// and it leaves alone an area that has neither changed nor been polled within recheckWindow.
func (t *Term) RecheckSwitch(sw grid.SwitchIndex) {
	for _, segment := range t.Model.Switches[sw].Segments {
		if pace := &t.areas[segment]; t.Now-max(pace.changedAt, pace.polledAt) < recheckWindow {
			t.RecheckSegment(segment)
		}
	}
	t.WakePlanOfSwitch(sw)
}

// MarkPolled notes that statuses have been requested for area.
func (t *Term) MarkPolled(area []grid.SegmentIndex) {
	for _, segment := range area {
		t.areas[segment].polledAt = t.Now
	}
}

const (
	// backoffDelay is for how long an area must have been unchanged before its periodic work slows.
	backoffDelay = 20 * time.Second
	// recheckWindow exceeds the longest delay of a requested status.
	recheckWindow = 2 * time.Minute
)

// GetBackoff returns how long periodic work on area may wait.
func (t *Term) GetBackoff(area []grid.SegmentIndex) time.Duration {
	return max(0, t.GetUnchangedTime(area)-backoffDelay)
}

// GetUnchangedTime returns the time since the last WakeSegment for any segment of area, or since the start of the term.
func (t *Term) GetUnchangedTime(area []grid.SegmentIndex) time.Duration {
	changedAt := t.Since
	for _, segment := range area {
		changedAt = max(changedAt, t.areas[segment].changedAt)
	}
	return t.Now - changedAt
}

// WakePlanOfSwitch schedules the plan, if any, that has an unfinished step for sw.
func (t *Term) WakePlanOfSwitch(sw grid.SwitchIndex) {
	if active, _ := t.Draft.FindStep(sw); active != nil {
		t.DuePlans.Schedule(active.Id, t.Now)
	}
}

// WakeAllAreas has every dead area planned again. It does not reset GetBackoff.
func (t *Term) WakeAllAreas() {
	// One step can hold thousands of writes, such as an allowance for each source.
	wake := allAreasWake{at: t.Now, deadCount: t.Draft.CountDeadSegments()}
	if t.lastAllAreasWake == wake {
		return
	}
	t.lastAllAreasWake = wake
	for _, segment := range t.Draft.DeadSegments() {
		t.RecheckSegment(segment)
	}
}

// IsStale reports that the plan of a dead segment may be out of date.
func (t *Term) IsStale(segment grid.SegmentIndex) bool {
	return t.areas[segment].isStale && t.Draft.IsDead(segment)
}

// MarkPlanned notes that segment has been planned, and is not to be planned again before a time.
func (t *Term) MarkPlanned(segment grid.SegmentIndex, notBefore time.Duration) {
	t.DueAreas.Cancel(segment)
	t.lastAllAreasWake = allAreasWake{}
	t.areas[segment].isStale, t.areas[segment].notBefore = false, notBefore
}

// ShareEstimate offers the estimate from which area was just planned to the rest of this step.
func (t *Term) ShareEstimate(area []grid.SegmentIndex, e *estimate.Estimate) {
	if t.areaEstimates == nil {
		t.areaEstimates = map[grid.SegmentIndex]*estimate.Estimate{}
	}
	for _, segment := range area {
		t.areaEstimates[segment] = e
	}
}

// FindSharedEstimate returns the shared estimate that covers all of segments, or nil. There is none
// if anything has since been observed at one of them, or a command has been released to one of their switches.
func (t *Term) FindSharedEstimate(segments []grid.SegmentIndex) *estimate.Estimate {
	e := t.areaEstimates[segments[0]]
	isJustCommanded := func(sw grid.SwitchIndex) bool { return t.Draft.Switch(sw).Pending.GetEpoch() == t.Draft.Version }
	for _, segment := range segments {
		if t.areaEstimates[segment] != e || !t.Draft.IsDead(segment) || t.IsStale(segment) || slices.ContainsFunc(t.Model.Segments[segment].Switches, isJustCommanded) {
			return nil
		}
	}
	return e
}

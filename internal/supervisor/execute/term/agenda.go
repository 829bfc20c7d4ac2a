package term

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
)

// Agenda holds the work that is due. An event only marks its subject; the part that
// handles the subject derives what to do from the draft. A new leader marks everything unfinished.
type Agenda struct {
	// DueAreas holds a segment of each dead area whose inputs have changed.
	DueAreas   Timers[grid.SegmentIndex]
	DuePlans   Timers[uint64]
	DueFeeders Timers[grid.FeederIndex]
	// FreedSources lists the sources whose load may have fallen.
	FreedSources []grid.SourceIndex
	// FailedTransfers lists the dead segments for whose sake live customers were interrupted in vain.
	FailedTransfers []grid.SegmentIndex

	areas []areaPace // by segment
}

type areaPace struct {
	isStale bool
	// notBefore keeps a large area, whose reports arrive one by one, from taking all of the leader's time.
	notBefore time.Duration
}

// WakeSegment has the area of segment, if it is dead, planned again.
func (t *Term) WakeSegment(segment grid.SegmentIndex) {
	if t.Draft.IsDead(segment) {
		t.areas[segment].isStale = true
		t.DueAreas.Schedule(segment, max(t.Now, t.areas[segment].notBefore))
	}
}

// WakeSwitch wakes whatever depends on sw: the dead areas beside it and the plan that moves it.
func (t *Term) WakeSwitch(sw grid.SwitchIndex) {
	for _, segment := range t.Model.Switches[sw].Segments {
		t.WakeSegment(segment)
	}
	if active, _ := t.Draft.FindStep(sw); active != nil {
		t.DuePlans.Schedule(active.Id, t.Now)
	}
}

// WakeAllAreas has every dead area planned again.
func (t *Term) WakeAllAreas() {
	for _, segment := range t.Draft.DeadSegments() {
		t.WakeSegment(segment)
	}
}

// IsStale reports that the plan of a dead segment may be out of date.
func (t *Term) IsStale(segment grid.SegmentIndex) bool {
	return t.areas[segment].isStale && t.Draft.IsDead(segment)
}

// MarkPlanned notes that segment has been planned, and is not to be planned again before a time.
func (t *Term) MarkPlanned(segment grid.SegmentIndex, notBefore time.Duration) {
	t.DueAreas.Cancel(segment)
	t.areas[segment] = areaPace{notBefore: notBefore}
}

package state

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// Workers compute results from the draft at once, and the leader then uses them one by one, changing the draft in
// between. A result equals what the leader would compute at its turn if none of its inputs has changed. So a worker
// records the switches and segments that it reads, and the draft those that are written.
//
// A switch stands for its record, its events and its plan, and a segment for its record and the list of its plans.
// A change of any other part of the state outdates every read set.

// accessSet has one bit for each switch and each segment.
type accessSet struct {
	words []uint64
	// segmentOffset is the index of the bit of segment 0.
	segmentOffset uint32
	// isUnbounded means a read, or a write, that no list of switches and segments describes.
	isUnbounded bool
}

func newAccessSet(model *grid.Model) *accessSet {
	return &accessSet{
		words:         make([]uint64, (len(model.Switches)+len(model.Segments)+63)/64),
		segmentOffset: uint32(len(model.Switches)),
	}
}

// The methods that add to a set do nothing if it is nil.

func (a *accessSet) addSwitch(sw grid.SwitchIndex) {
	if a != nil {
		a.words[uint32(sw)/64] |= 1 << (uint32(sw) % 64)
	}
}

func (a *accessSet) addSegment(segment grid.SegmentIndex) {
	if a != nil {
		index := a.segmentOffset + uint32(segment)
		a.words[index/64] |= 1 << (index % 64)
	}
}

func (a *accessSet) addAll() {
	if a != nil {
		a.isUnbounded = true
	}
}

// addPlanRead adds one of the switches that each later version of plan will write. plan may be nil.
func (a *accessSet) addPlanRead(plan *statepb.Plan) {
	if steps := plan.GetSteps(); len(steps) > 0 {
		a.addSwitch(grid.SwitchIndex(steps[0].Switch))
	} else {
		a.addAll()
	}
}

// addPlanWrite adds the switches of both versions of a plan, and the segments that it begins or ceases to serve.
func (a *accessSet) addPlanWrite(previous, next *statepb.Plan) {
	changesSegments := next.State >= statepb.PlanState_PLAN_STATE_APPLIED ||
		!slices.Equal(previous.GetSegments(), next.Segments)
	for _, version := range [...]*statepb.Plan{previous, next} {
		for _, step := range version.GetSteps() {
			a.addSwitch(grid.SwitchIndex(step.Switch))
		}
		for index := 0; changesSegments && index < len(version.GetSegments()); index++ {
			a.addSegment(grid.SegmentIndex(version.Segments[index]))
		}
	}
}

// readEpoch identifies a call of Draft.StartReads, and holds the counts that every switch or segment can change.
type readEpoch struct {
	number                             uint64
	lostSourceCount, unprovedOpenCount int
}

func (d *Draft) getReadEpoch() readEpoch {
	return readEpoch{d.readEpochCount, d.lostSourceCount, d.unprovedOpenCount}
}

// ReadSet is what one computation has read of a Draft. The zero value is outdated.
type ReadSet struct {
	epoch       readEpoch
	words       []indexedWord
	isUnbounded bool
}

// IsBounded reports that the set lists every read. Otherwise it is never unchanged.
func (r *ReadSet) IsBounded() bool { return !r.isUnbounded }

// indexedWord is a nonzero element of accessSet.words.
type indexedWord struct {
	index int
	bits  uint64
}

// StartReads precedes the calls of ReadTracker.Attach. It outdates every earlier ReadSet.
func (d *Draft) StartReads() {
	if d.readEpochCount++; d.writes == nil {
		d.writes = newAccessSet(d.Model)
	}
	clear(d.writes.words)
	d.writes.isUnbounded = false
}

// IsUnchanged reports that nothing in reads has been written since it was read.
func (d *Draft) IsUnchanged(reads *ReadSet) bool {
	if d.writes == nil || reads.epoch != d.getReadEpoch() || reads.isUnbounded || d.writes.isUnbounded {
		return false
	}
	for _, word := range reads.words {
		if d.writes.words[word.index]&word.bits != 0 {
			return false
		}
	}
	return true
}

// NoteSegmentWrite follows a change of what the caller holds about segment beside its record, and reads with it.
func (d *Draft) NoteSegmentWrite(segment grid.SegmentIndex) { d.writes.addSegment(segment) }

// ReadTracker records the reads of one goroutine. The zero value is ready for the drafts of one model.
type ReadTracker struct {
	reads *accessSet
	epoch readEpoch
}

// Attach returns a read-only view of d whose reads the tracker records. It is valid until d changes.
func (r *ReadTracker) Attach(d *Draft) *Draft {
	if r.reads == nil {
		r.reads = newAccessSet(d.Model)
	}
	view := *d.State
	view.reads, r.epoch = r.reads, d.getReadEpoch()
	return &Draft{State: &view, now: d.now} // It has no entry, so a write panics.
}

// TakeReads returns the reads since its last call.
func (r *ReadTracker) TakeReads() ReadSet {
	set := ReadSet{epoch: r.epoch, isUnbounded: r.reads.isUnbounded}
	for index, bits := range r.reads.words {
		if bits != 0 {
			set.words, r.reads.words[index] = append(set.words, indexedWord{index, bits}), 0
		}
	}
	r.reads.isUnbounded = false
	return set
}

package audit

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// watchKey names what an evaluation read.
type watchKey struct {
	topic topic
	// index is that of the topic's segment, feeder or source.
	index int32
}

type topic uint8

const (
	// topicSegment covers a segment and its switches, apart from the positions of the operable ones.
	topicSegment topic = iota
	topicPositions
	// A path within the limits can leave them only when load is added, and one beyond them can return only when load is removed.
	topicSourceLoadAdded
	topicSourceLoadRemoved
	topicFeederLoadRemoved
	topicCount
)

// topicSet has bit 1<<t set for each topic t in it.
type topicSet uint8

// watchers makes the replay incremental: a segment's isolation and blocking are
// evaluated again only after something that they depended on has changed.
type watchers struct {
	byKey    [topicCount][][]*subscription
	notified []grid.SegmentIndex
	// isNotified is true for a segment in notified that has not been evaluated yet.
	isNotified []bool
	// generation counts the calls of evaluateNotified. changedIn holds its value at each key's last notification.
	generation uint32
	changedIn  [topicCount][]uint32
}

// subscription holds the segments of one evaluation, until the first change to what that read.
type subscription struct{ segments []grid.SegmentIndex }

func newWatchers(model *grid.Model) watchers {
	w := watchers{isNotified: make([]bool, len(model.Segments))}
	for topic, count := range [topicCount]int{
		topicSegment:           len(model.Segments),
		topicPositions:         len(model.Segments),
		topicSourceLoadAdded:   len(model.Sources),
		topicSourceLoadRemoved: len(model.Sources),
		topicFeederLoadRemoved: len(model.Feeders),
	} {
		w.byKey[topic], w.changedIn[topic] = make([][]*subscription, count), make([]uint32, count)
	}
	return w
}

// hasChangedSince reports a notification of key after the evaluations of generation.
func (w *watchers) hasChangedSince(key watchKey, generation uint32) bool {
	return w.changedIn[key.topic][key.index] > generation
}

// subscribe does nothing if s is nil.
func (w *watchers) subscribe(s *subscription, key watchKey) {
	if list := w.byKey[key.topic][key.index]; s != nil && (len(list) == 0 || list[len(list)-1] != s) {
		w.byKey[key.topic][key.index] = append(list, s)
	}
}

func (w *watchers) subscribeWithPositions(s *subscription, segment grid.SegmentIndex) {
	w.subscribe(s, watchKey{topicSegment, int32(segment)})
	w.subscribe(s, watchKey{topicPositions, int32(segment)})
}

func (w *watchers) notifyKey(key watchKey) {
	w.changedIn[key.topic][key.index] = w.generation
	for _, s := range w.byKey[key.topic][key.index] {
		for _, segment := range s.segments {
			w.enqueue(segment)
		}
		s.segments = nil
	}
	w.byKey[key.topic][key.index] = w.byKey[key.topic][key.index][:0]
}

func (w *watchers) enqueue(segment grid.SegmentIndex) {
	if !w.isNotified[segment] {
		w.isNotified[segment] = true
		w.notified = append(w.notified, segment)
	}
}

func appendUnique[T comparable](values []T, value T) []T {
	if slices.Contains(values, value) {
		return values
	}
	return append(values, value)
}

// notifySegment announces a change to the segment that leaves its load as it is.
func (r *replay) notifySegment(segment grid.SegmentIndex) {
	r.watchers.notifyKey(watchKey{topicSegment, int32(segment)})
}

// notifyLoad announces a change to the segment or to its load.
func (r *replay) notifyLoad(segment grid.SegmentIndex) {
	r.notifySegment(segment)
	r.notifyLoadAdded(r.segments[segment].supplier)
	r.notifyLoadRemoved(r.segments[segment].supplier)
}

func (r *replay) notifyLoadAdded(feeder grid.FeederIndex) {
	if feeder != grid.None {
		r.watchers.notifyKey(watchKey{topicSourceLoadAdded, int32(r.model.Feeders[feeder].Source)})
	}
}

func (r *replay) notifyLoadRemoved(feeder grid.FeederIndex) {
	if feeder != grid.None {
		r.watchers.notifyKey(watchKey{topicSourceLoadRemoved, int32(r.model.Feeders[feeder].Source)})
		r.watchers.notifyKey(watchKey{topicFeederLoadRemoved, int32(feeder)})
	}
}

// notifySourceLoad announces a change that can affect every path from source.
func (r *replay) notifySourceLoad(source grid.SourceIndex) {
	for _, feeder := range r.model.Sources[source].Feeders {
		r.notifyLoadAdded(feeder)
		r.notifyLoadRemoved(feeder)
	}
}

func (r *replay) notifySwitch(index grid.SwitchIndex) {
	for _, segment := range r.model.Switches[index].Segments {
		r.notifyLoad(segment)
	}
}

func (r *replay) notifyAll() {
	for index := range int32(len(r.segments)) {
		r.watchers.notifyKey(watchKey{topicSegment, index})
	}
}

func (r *replay) evaluateNotified() {
	if r.now < r.pausedUntil {
		return
	}
	w := &r.watchers
	for _, segment := range w.notified {
		r.updateIsolation(segment)
	}
	for _, segment := range w.notified {
		if o := r.segments[segment].outage; w.isNotified[segment] && o != nil && o.isEvaluated {
			r.updateBlocking(segment)
		}
		w.isNotified[segment] = false
	}
	w.notified = w.notified[:0]
	w.generation++
}

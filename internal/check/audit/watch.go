package audit

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// watchKey names what an evaluation read: the segments and switches of one
// feeder of the normal state, or the load flow of one source.
type watchKey int32

// watchers makes the replay incremental: a segment's isolation and blocking are
// evaluated again only after something that they depended on has changed.
type watchers struct {
	byKey    [][]grid.SegmentIndex
	notified []grid.SegmentIndex
	// isNotified is true for a segment in notified that has not been evaluated yet.
	isNotified []bool
}

func newWatchers(model *grid.Model) watchers {
	return watchers{
		byKey:      make([][]grid.SegmentIndex, len(model.Feeders)+len(model.Sources)),
		isNotified: make([]bool, len(model.Segments)),
	}
}

// watch notifies segment once, at the next change under any of keys.
func (w *watchers) watch(segment grid.SegmentIndex, keys []watchKey) {
	for _, key := range keys {
		w.byKey[key] = appendUnique(w.byKey[key], segment)
	}
}

func (w *watchers) notifyKey(key watchKey) {
	for _, segment := range w.byKey[key] {
		w.enqueue(segment)
	}
	w.byKey[key] = w.byKey[key][:0]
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

func (r *replay) getSourceKey(source grid.SourceIndex) watchKey {
	return watchKey(len(r.model.Feeders)) + watchKey(source)
}

// appendSegmentKey adds the key of segment. A source's segment never changes, and has none.
func (r *replay) appendSegmentKey(keys []watchKey, segment grid.SegmentIndex) []watchKey {
	if feeder := r.model.Segments[segment].Feeder; feeder != grid.None {
		return appendUnique(keys, watchKey(feeder))
	}
	return keys
}

// notifySegment announces a change to the segment or to its load.
func (r *replay) notifySegment(segment grid.SegmentIndex) {
	if feeder := r.model.Segments[segment].Feeder; feeder != grid.None {
		r.watchers.notifyKey(watchKey(feeder))
	}
	if source := r.getSupplyingSource(segment); source != grid.None {
		r.watchers.notifyKey(r.getSourceKey(source))
	}
}

func (r *replay) notifySwitch(index grid.SwitchIndex) {
	for _, segment := range r.model.Switches[index].Segments {
		r.notifySegment(segment)
	}
}

func (r *replay) notifyAll() {
	for key := range r.watchers.byKey {
		r.watchers.notifyKey(watchKey(key))
	}
}

func (r *replay) evaluateNotified() {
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
}

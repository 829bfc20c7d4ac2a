package audit

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// watchKey names what an evaluation read: one segment with its switches, or the load flow of one source.
type watchKey int32

// watchers makes the replay incremental: a segment's isolation and blocking are
// evaluated again only after something that they depended on has changed.
type watchers struct {
	byKey    [][]*subscription
	notified []grid.SegmentIndex
	// isNotified is true for a segment in notified that has not been evaluated yet.
	isNotified []bool
}

// subscription holds the segments of one evaluation, until the first change to what that read.
type subscription struct{ segments []grid.SegmentIndex }

func newWatchers(model *grid.Model) watchers {
	return watchers{
		byKey:      make([][]*subscription, len(model.Segments)+len(model.Sources)),
		isNotified: make([]bool, len(model.Segments)),
	}
}

func (w *watchers) subscribe(s *subscription, key watchKey) {
	if list := w.byKey[key]; len(list) == 0 || list[len(list)-1] != s {
		w.byKey[key] = append(list, s)
	}
}

func (w *watchers) notifyKey(key watchKey) {
	for _, s := range w.byKey[key] {
		for _, segment := range s.segments {
			w.enqueue(segment)
		}
		s.segments = nil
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
	return watchKey(len(r.model.Segments)) + watchKey(source)
}

// notifySegment announces a change to the segment or to its load.
func (r *replay) notifySegment(segment grid.SegmentIndex) {
	r.watchers.notifyKey(watchKey(segment))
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

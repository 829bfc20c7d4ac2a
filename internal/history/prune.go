package history

import (
	"errors"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

// pruneEventLimit bounds one deletion, which delays the saving of new events.
const pruneEventLimit = 2000

// getCutoffMS returns the wall time before which events have expired, or 0. It takes the
// earlier of the local clock and the log's, so that a follower's wrong clock deletes nothing.
func (r *Recorder) getCutoffMS() int64 {
	if r.Retention == 0 {
		return 0
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return min(r.wallMS, time.Now().UnixMilli()) - r.Retention.Milliseconds()
}

// ListRetainedGaps returns the Store's gaps, except those whose events have all expired.
func (r *Recorder) ListRetainedGaps() []*fenmarkv1.HistoryGap {
	return r.SelectRetainedGaps(r.Store.ListGaps())
}

// GetExpiredVersion returns the last version in a gap that ListRetainedGaps omits, or 0.
func (r *Recorder) GetExpiredVersion() (version uint64) {
	for _, gap := range r.Store.ListGaps() {
		if len(r.SelectRetainedGaps([]*fenmarkv1.HistoryGap{gap})) == 0 {
			version = max(version, gap.LastVersion)
		}
	}
	return version
}

// SelectRetainedGaps returns gaps, except those whose events have all expired.
func (r *Recorder) SelectRetainedGaps(gaps []*fenmarkv1.HistoryGap) []*fenmarkv1.HistoryGap {
	return selectGapsAfter(gaps, r.getCutoffMS())
}

// pruneEvents deletes some of the oldest expired events. Their entries become a
// gap, so a report of that period is marked incomplete.
func (r *Recorder) pruneEvents() error {
	cutoffMS := r.getCutoffMS()
	if cutoffMS <= 0 {
		return nil
	}
	d, err := r.Store.getWritable(pruneReserveBytes)
	if err != nil {
		return err
	}
	expired, err := d.listOldestEvents(cutoffMS)
	if err != nil || len(expired) == 0 {
		return err
	}
	return d.deleteOldestEvents(expired)
}

// listOldestEvents returns the events of the oldest entries, up to the first at or after cutoffMS.
func (d *database) listOldestEvents(cutoffMS int64) (events []*fenmarkv1.Event, err error) {
	steps, err := d.listClockSteps(math.MaxUint64)
	if err != nil {
		return nil, err
	}
	err = d.scanEvents("", 0, math.MaxUint64, false, func(event *fenmarkv1.Event) bool {
		startsEntry := len(events) == 0 || event.Version != events[len(events)-1].Version
		if startsEntry && (steps.convertTime(event.Version, event.UnixMs) >= cutoffMS || len(events) >= pruneEventLimit) {
			return false
		}
		events = append(events, event)
		return true
	})
	return events, err
}

// deleteOldestEvents takes a result of listOldestEvents that is not empty.
func (d *database) deleteOldestEvents(events []*fenmarkv1.Event) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.updateEvents(func(update *pebble.Batch, covered coverage) (_ coverage, err error) {
		for _, event := range events {
			err = errors.Join(err, deleteEvent(update, event))
		}
		last := events[len(events)-1]
		return covered.removeThrough(last.Version, last.UnixMs), err
	})
}

package history

import (
	"encoding/json"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/replication"
)

// A rollback of disks can remove committed entries, and the log then reuses their indexes. So events wait until no answer
// that they imply can be withdrawn, and the others are deleted when a skip of the log shows that their entries are lost.

// applyProgress moves the batches that have become publishable to unsaved.
func (r *Recorder) applyProgress(progress replica.Progress) {
	if _, isCut := findLastKept(r.progress.Skips, progress.Skips); isCut {
		r.unsaved, r.published = dropLostEntries(r.unsaved, r.progress, progress), Range{}
	}
	r.progress = progress
	for ; len(r.unpublished) > 0 && r.unpublished[0].Through <= progress.PublishableIndex; r.unpublished = r.unpublished[1:] {
		batch := r.unpublished[0]
		r.published = Range{After: batch.Through, Through: batch.Through, AfterMS: batch.ThroughMS, ThroughMS: batch.ThroughMS}
		if last := len(r.unsaved) - 1; last >= 0 && r.unsaved[last].Through == batch.After && batch.Through > batch.After {
			joined := &r.unsaved[last]
			joined.Through, joined.ThroughMS, joined.Events = batch.Through, batch.ThroughMS, append(joined.Events, batch.Events...)
		} else {
			r.unsaved = append(r.unsaved, batch)
		}
	}
}

// dropLostEntries returns batches, which were published under earlier, without the entries that the log of current lacks.
func dropLostEntries(batches []Batch, earlier, current replica.Progress) (kept []Batch) {
	lastKept, isCut := findLastKept(earlier.Skips, current.Skips)
	if !isCut {
		return batches
	}
	for _, batch := range batches {
		if batch.After < lastKept {
			kept = append(kept, batch.CutAfter(lastKept))
		}
	}
	return kept
}

// findLastKept returns the last index up to which a log with the skips current surely equals one with the skips earlier.
// isCut is false if current has no new skip, as in a log that is only shorter.
func findLastKept(earlier, current []replication.Skip) (lastKept uint64, isCut bool) {
	for i, skip := range slices.Backward(current) {
		if j := slices.IndexFunc(earlier, skip.IsSameAs); j >= 0 {
			earlier, current = earlier[j+1:], current[i+1:]
			break
		}
	}
	switch {
	case len(current) == 0:
		return 0, false
	case len(earlier) == 0:
		return current[0].LastIndex, true
	}
	return min(earlier[0].LastIndex, current[0].LastIndex), true
}

// listSkips returns the skips of the log from which the events of d come, or false if it has stored none.
func (d *database) listSkips(resumption replication.Resumption) (skips []replication.Skip, isStored bool) {
	// The coverage is read first: one that has passed the resumption then goes with skips that followSkips has checked.
	lastVersion := d.coverage.Load().getLastVersion()
	if stored := d.skips.Load(); stored != nil {
		return resumption.CompleteSkips(*stored, lastVersion), true
	}
	return nil, false
}

func (d *database) findLastKept(progress replica.Progress) (lastKept uint64, isCut bool) {
	if stored, isStored := d.listSkips(progress.Resumption); isStored {
		return findLastKept(stored, progress.Skips)
	}
	return 0, false
}

// getLastTrusted returns the last version that followSkips will keep in d.
func (r *Recorder) getLastTrusted(d *database) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if lastKept, isCut := d.findLastKept(r.progress); isCut {
		return lastKept
	}
	return math.MaxUint64
}

// followSkips deletes the events of the entries that the log of progress has lost. A database that has stored no skips
// adopts those of progress, and one that lacks those of a restore gains them.
func (d *database) followSkips(progress replica.Progress) error {
	skips := progress.Skips
	lastKept, isCut := d.findLastKept(progress)
	if complete, isStored := d.listSkips(progress.Resumption); isStored && !isCut {
		if skips = complete; slices.Equal(complete, *d.skips.Load()) {
			return nil
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	err := d.updateEvents(func(update *pebble.Batch, covered coverage) (_ coverage, err error) {
		data, _ := json.Marshal(skips) // It has no type that can fail.
		if err = update.Set([]byte(skipsKey), data, nil); err != nil || !isCut {
			return covered, err
		}
		scanErr := d.scanEvents("", lastKept+1, math.MaxUint64, false, func(event *fenmarkv1.Event) bool {
			err = deleteEvent(update, event)
			return err == nil
		})
		return covered.removeAfter(lastKept), errors.Join(err, scanErr)
	})
	if err == nil {
		d.skips.Store(&skips)
	}
	return err
}

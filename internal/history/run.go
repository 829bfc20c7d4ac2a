package history

import (
	"context"
	"fmt"
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// closeTimeout bounds the time for which a hung disk delays the end of Run.
const closeTimeout = 5 * time.Second

// RequestSync has the events observed so far made durable soon. Call it before the
// log is compacted: until then, a restart derives lost events from the log again.
func (r *Recorder) RequestSync() { r.isSyncDue.Store(true) }

// Run opens the Store, saves events and exchanges missing ones with the other replicas,
// until ctx ends. It then closes the Store. No failure of the Store ends or blocks it.
// send passes a message to a peer's HandlePeerMessage; it may lose it.
func (r *Recorder) Run(ctx context.Context, send func(to int, data []byte)) {
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		defer func() {
			if cause := recover(); cause != nil {
				r.Store.markFailed(fmt.Errorf("%v", cause))
			}
		}()
		r.runWriter(ctx, &filler{Recorder: r, send: send})
		r.Store.close()
	}()
	for ticks := time.Tick(writeInterval); ctx.Err() == nil; r.ReadState(r.limitUnsaved) {
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
	r.Store.fs.StopPausing()
	select {
	case <-finished:
	case <-r.Store.failure.Done():
	case <-time.After(closeTimeout):
	}
}

// limitUnsaved drops the unsaved batches if they hold more events than the model of current allows. Every replica
// drops the same unpublished ones, so those with a write stay, unless they take half of that limit.
func (r *Recorder) limitUnsaved(current *state.State) {
	limit := minUnsavedLimit + unsavedEventsPerSegment*len(current.Model.Segments)
	eventCount := countQueuedEvents(r.unsaved) + countQueuedEvents(r.unpublished)
	if eventCount <= limit {
		return
	}
	r.unsaved, r.unpublished = nil, slices.DeleteFunc(r.unpublished, func(batch Batch) bool {
		return !slices.ContainsFunc(batch.Events, func(e *fenmarkv1.Event) bool {
			return e.GetKind() == fenmarkv1.Event_KIND_WRITE
		})
	})
	if countQueuedEvents(r.unpublished) > limit/2 {
		r.unpublished = nil
	}
	r.Counters.Add("history_events_dropped_queue_full", int64(eventCount-countQueuedEvents(r.unpublished)))
}

// countQueuedEvents counts each batch as one more event.
func countQueuedEvents(batches []Batch) int {
	count := len(batches)
	for _, batch := range batches {
		count += len(batch.Events)
	}
	return count
}

// runWriter does all writing to the Store. It may block on the disk for ever.
func (r *Recorder) runWriter(ctx context.Context, filler *filler) {
	r.Store.openIfDue()
	for writes, fills := time.Tick(writeInterval), time.Tick(fillInterval); ; {
		select {
		case message := <-r.inbox:
			filler.handleMessage(message)
		case <-fills:
			r.Store.openIfDue()
			filler.requestGaps()
			if r.pruneEvents() != nil {
				r.Counters.Add("history_prune_failed", 1)
			}
		case <-writes:
			r.Store.setProblem(r.saveEvents())
		case <-ctx.Done():
			r.Store.setProblem(r.saveEvents())
			return
		}
	}
}

func (r *Recorder) saveEvents() error {
	isSyncDue := r.isSyncDue.Swap(false)
	var batches []Batch
	var progress replica.Progress
	var published Range
	r.ReadState(func(current *state.State) {
		batches, r.unsaved, progress, published = r.unsaved, nil, r.progress, r.published
		if isSyncDue {
			r.syncVersion = current.Version
		}
	})
	hasReachedSyncVersion := r.syncVersion != 0 && published.Through >= r.syncVersion
	err := r.followSkips(progress)
	if len(batches) == 0 && r.Store.GetLastVersion() < published.Through {
		batches = []Batch{{Range: published}} // An empty range makes the missing entries a gap, which the peers then fill.
	}
	switch {
	case err != nil:
	case isSyncDue || hasReachedSyncVersion:
		if err = r.Store.fs.RunDurably(func() error { return r.Store.appendBatches(batches...) }); err == nil {
			r.syncedVersion.Store(published.Through)
		}
	case len(batches) > 0 || r.Store.GetProblem() != nil:
		err = r.Store.appendBatches(batches...)
	}
	if err != nil {
		r.Counters.Add("history_write_failed", 1)
		r.isSyncDue.CompareAndSwap(false, isSyncDue)
		r.ReadState(func(*state.State) { r.unsaved = append(dropLostEntries(batches, progress, r.progress), r.unsaved...) })
	} else if hasReachedSyncVersion {
		r.syncVersion = 0
	}
	return err
}

func (r *Recorder) followSkips(progress replica.Progress) error {
	d, err := r.Store.getWritable(pruneReserveBytes)
	if err != nil || progress.AppliedTerm == 0 { // The skips are not known yet.
		return err
	}
	return d.followSkips(progress)
}

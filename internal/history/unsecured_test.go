package history

import (
	"fmt"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/util/knownbug"
)

// secureAfterOverflow observes two stories that are not secured, with more events than the limit, and then secures them.
func secureAfterOverflow(t *testing.T) fixture {
	f, log := createRecorder(t, 0), buildStories(2)
	for index, entry := range log {
		f.ObserveEntry(f.Model, uint64(index+1), f.encodeEntry(entry))
	}
	f.ReadState(func(current *state.State) {
		batch := &f.unpublished[0]
		events := batch.Events
		batch.Events = make([]*fenmarkv1.Event, 2*minUnsavedLimit)
		f.limitUnsaved(current)
		if len(f.unpublished) > 0 && f.unpublished[0].Through == 1 {
			f.unpublished[0].Events = events
		}
	})
	f.ObserveProgress(replica.Progress{PublishableIndex: uint64(len(log)), AppliedTerm: 1})
	check(t, f.saveEvents())
	return f
}

func TestWritesThatAwaitTheirSecuringOutlastAnOverflow(t *testing.T) {
	writeCount := 0
	check(t, secureAfterOverflow(t).scanBackward(WritesTopic, func(*fenmarkv1.Event) bool {
		writeCount++
		return true
	}))
	if writeCount != 2 {
		t.Errorf("the audit log has %d writes, expected 2", writeCount)
	}
}

func TestEventsThatAwaitTheirSecuringOutlastAnOverflow(t *testing.T) {
	knownbug.ExpectFailure(t, "unsecured-events-overflow", func() error {
		f := secureAfterOverflow(t)
		if gaps := f.Store.ListGaps(); len(gaps) > 0 || f.Store.GetLastVersion() == 0 {
			return fmt.Errorf("the history has the gaps %v, expected none", gaps)
		}
		return nil
	})
}
